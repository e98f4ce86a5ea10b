# UH5: the clocks of an idle program ran on during a freeze

**Found by** an independent test of client histories, run by a model. A program with a distant timer observed the whole freeze, and could take it for the silence of a player.

**Cause.** Only the next timer limited the clock sample of a record.

**Fix.** The clocks also have a stop time, which evidence that the match is served moves forward.

| Replica | Its clocks stop |
|---|---|
| Primary | 0.5 s, or two keepalives, after the latest message of its backup. And 0.1 s after it has paused or its process is blocked |
| Follower | 0.5 s after the latest append. Each append also sets them back to at most 0.1 s ahead of the leader |

These margins leave the tick of a ticking match overdue, so it still runs as soon as the match resumes. Stopping at the last message itself was rejected: an idle match
sends one every 0.25 s, so each failover would lose up to that much idle time, which is X4 again.

Seconds that an idle server observed on a real cluster, with a failure timeout of 1 s, in one run each:

| Fault | Freeze | Before | After |
|---|---|---|---|
| The primary's host dies | 1.0 | 0.97 | 0.50 |
| The same in an arbiter outage | 5.2 | 5.25 | 0.51 |
| The primary's host, the backup's host or the primary's process pauses in an outage | 5.0 to 5.2 | 5.21 | 0.70, 0.56, 0.37 |
| None, or a migration: 3 s of idle time | | 3.01, 3.04 | 3.00, 3.04 |

**Tests.** `clocks_of_an_idle_match_stand_still_during_a_freeze`, `omits_the_time_after_a_stop_although_no_timer_is_due`. The tests of X4 are unchanged.

**Cost.** A timer that is more than 0.1 s away can fire later by the length of a freeze, and the wall clock of an idle match then has to catch up too.

**What remains.** A program still observes the first 0.5 s of a freeze. A backup cannot tell when its primary died between two keepalives, so a margin below 0.25 s loses idle time,
and one below 0.5 s stops the clocks of a healthy match at each late keepalive. `an_idle_match_observes_at_most_100_ms_of_a_freeze` is expected to fail.
