# OL2: slow primaries handed hundreds of matches to one host

**Found by** [the run on 400 hosts](../full-fleet.md#the-promises), in which about 100 matches froze for 3 to 9 s around a restore of etcd.

**Symptom.** The logs show 111 gaps of over 3 s, in 73 matches, that began within 5 s of the restore. The restore prolonged them, but did not cause them.

| Gaps | What happened |
|---|---|
| 68 | `host-216` had taken the match over for `primary_slow`, and made no commit. Most began before etcd stopped |
| 40 | Matches of the same host, just after etcd had returned. Their followers could not replace that primary until it had restored the record, which took it 3 s |
| 3 | Their host paused for 2 s just as the loss was detected, so nobody could restore the record or take over. They resumed 1.1 to 1.4 s after the pause |

**Cause.** `host-216` had lost its primaries. A host counts as slow only by its primaries, so it was the only one among its partners that did not, although it had half a core idle.
It took 326 matches in 0.8 s, and 523 in 4 s. Each of their primaries had decided on a report from before the others. Its match processes then got 0.13 cores in all, no match resumed there, and so none reported slowness.
Other followers took most of them within 1.5 s. Those that were left when etcd stopped had to wait for it.

I had suspected the backoff of claims, reconnects, and restorations ahead of claims. The logs show none of them: each added shard served the first agent about 3 s after its stop, and half of all members had read their record 1 s later.

**Fix.** The successor admits the hand-over. A host has 12 permits, and a follower holds one from its claim for `primary_slow` until the match has resumed, or for 5 s. Without a permit it drops the request, and the primary plays on.
So a host takes matches only as fast as it resumes them, and those report its slowness. A follower that has refused for 100 ms reports its host as overloaded, so that the primary asks another.

| Rejected option | Reason |
|---|---|
| A host counts as slow by the delays of its followers too | The requests of one round trip still arrive together: 124 came in the first 0.2 s |
| Permits at the slow host | Each of its dozens of partners would send its share |
| Permits for all takeovers | After a failure, players wait for each of them |
| Followers restore a lost record without their primary | That primary can have replaced them without their knowledge; see [AL1](AL1-second-history.md) |

**Cost.** A starved host hands over at most 12 matches to each partner in the time of one takeover.

**What remains.** A match cannot fail over until its primary has restored the record, so a pause of that host during a data loss freezes it for the whole pause.
About 20 of the primaries made no commit for 3 s while etcd still ran, and were not replaced. The logs do not say why; it fits OL1.

**Test.** `host_takes_over_from_few_slow_primaries_at_a_time` has 30 claims at a time without the fix. The simulator has no shared cores for match processes, so it shows the flood, and not the freeze.
