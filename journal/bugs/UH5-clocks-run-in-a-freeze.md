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

## The first 0.5 s after a crash

A backup cannot tell from keepalives when its primary died, but the failure detector can. Its clocks now stop 65 ms after it has begun a repair, unless a later append arrives.
With default timeouts, an idle server observed 0.14 to 0.16 s of a freeze of 3 s in three runs and 0.51 s in one, against 0.55 s and 0.92 s. These times include the client's search for the new primary.

**Test.** `an_idle_match_observes_at_most_100_ms_of_a_freeze`, which was expected to fail.

**Cost.** After a freeze of over 0.1 s, a timer that was 0.1 to 0.5 s away fires up to 0.4 s later than before. Ticks of 16 Hz or more are still overdue when the match resumes.

**What remains.** A program observes up to 0.5 s if `failure_timeout` is long, or if the backup fails. A primary keeps serving while it only suspects its backup, and nothing
would set its clocks forward after a false suspicion, so an earlier stop there would lose idle time on every noisy link. `an_idle_match_observes_at_most_100_ms_of_a_freeze_without_its_backup` is expected to fail.
