# DR5: ages were measured from the wall time of another host

**Found by** an independent test of restores, run by a model.

**Symptom.** The primary's clock was 2 h behind when its match ended. After etcd was emptied, no host restored the match.

**Cause.** The fix of [YO3](YO3-wrong-clock-deletes-results.md) covered deletions, but not the decision against a restoration, which has the same effect.

**Fix.** The host must also have known of the end for the retention time, or its own files must be that old. A search for other such comparisons gave these:

| Comparison | Now |
|---|---|
| The time of a data loss, after which results without a record are deleted and former members not offered | The agent must also have known of the loss for the retention time |
| The 24 h in which a missing record proves no removal | An agent that has seen the recovery measures them itself |
| The expiry of a tombstone | The sweeping agent must also have seen a later revision 2 h ago |
| The 3 s in which the export of a member is awaited | They count from when the agent learned of the end |
| The timeout of a stop, which a pool must not shorten | The keeper measures it from when it first sees the stop |
| The lease of the token table, on a clock that stops during a suspend | `CLOCK_BOOTTIME` |

The others set lifetimes that two hosts must agree on, or remove no data. [The manual](../../docs/operations.md#wall-clocks) lists them.

**Cost.** After a restart of an agent, results without a record or a tombstone stay for one more retention time if the arbiter has ever lost data, and that agent sweeps no tombstone for 2 h.

**Tests.** `a_match_that_seems_to_have_ended_long_ago_is_restored`, `a_sweep_deletes_only_the_expired_tombstones_of_its_bucket`.
