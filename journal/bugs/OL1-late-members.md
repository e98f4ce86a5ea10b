# OL1: five gaps of 3 to 4 s among 60,000 matches

**Found by** [the run on 400 hosts](../full-fleet.md#the-promises). Each gap was traced in the logs of the agents and the samples of the machines. Times are seconds of that run.

| Gaps | What the logs show | Cause |
|---|---|---|
| 3.1 and 3.3 s, before any fault | Both successors resumed within 99 ms. Both players were on one load machine, which then had 55% of its CPU stolen, round trips of 40 to 420 ms, and lost about one probe in eight | The network of the players. Of 81,074 takeovers, 1,355 reached their players over 1 s late, and 1,351 of those on four load machines |
| Two of 4.0 s, at 281 s | None of their known members was on a paused host. Their successor had had no primaries, took 356 matches from slow primaries within a second, and lost nearly all by 284 s | Only its primaries could show that a host was slow. Its shards had been runnable all the time before |
| 3.4 s, at 240 s | The primary removed a follower that was 0.3 to 0.9 s late, as it did in 12 other matches within 3 s, and three times in one of them. The removal was stored in 43 ms | Inferred: the follower returned at once, and its leases expired before they arrived. The logs do not show additions of members |

The detection of 1,277 ms at the zone's loss is 48 matches. All were claimed at 227.1 or 227.2 s, just after a pause of a further host had ended. I infer that they had one running member until then, and one of four cannot seal.

## Three missing rules

A host now also runs only 12 hand-overs from slow primaries at a time. The figures below are without that bound.
The simulator reproduced gaps of over 3 s with [late shards](../late-shards.md#the-model) on all three remaining members.

- **A follower knows that it is late.** It sums the times from an append to the update that this needs, as a primary sums its delays. Beyond the same threshold it reports an overloaded host, and refuses a slow primary.
  Each long freeze that I read had a hand-over between two late hosts, whose seal alone took 0.5 to 1.4 s. An update that may wait for a running step does not count, so a heavy match can still leave a starved host.
- **Two late answers lengthen the lease, also if their requests overlap.** The rule had demanded two exchanges in sequence, so that one pause counts once. With passes of 150 ms the leases stayed at 150 ms for 1.5 s, in which steps were committed and not sent.
  It suffices that the answers do not arrive together. The seal counts as the first exchange of its epoch.
- **A request for a takeover counts at least once.** It lapsed after 100 ms, so followers that were later than that never took over from a primary without a process. The search found this one; it froze the match for the whole overload.

## Figures

The search ran 24 cases with 20 seeds: three members, or four with a crash; passes of 30 to 200 ms on the primary, 150 to 700 ms on one follower and half of the primary's on another; steady or exponential waits.

| Variant | Runs with a gap of over 3 s, of 480 | Four members, steady passes of 150, 150 and 75 ms: median gap in ms |
|---|---|---|
| Before | 144 | 2,856 |
| All rules and the delay below, but followers ignore their lateness | 97 | 2,421 |
| **All three rules** | **69** | **1,520** |
| And a late member that was removed returns only after 300 ms | 65 | 1,497 |

The last row was dropped: it gains little, and leaves the match with two members for longer.

**Cost.** A mildly slow primary stays if all its followers are late too. A takeover just after two late answers waits for a longer lease, of at most 1 s as before.

**What remains.** All but two of the 69 runs had passes of 200 ms on the primary, or exponential ones with a mean of 150 ms. A commit then takes 0.7 s or more, and the silence of 300 ms removes members that work.

**Tests.** `match_whose_remaining_members_are_all_late_keeps_its_lease_and_rarely_moves` and `late_follower_takes_over_from_a_primary_without_a_process` in the simulator, and the second test of `round_trip.rs`.
