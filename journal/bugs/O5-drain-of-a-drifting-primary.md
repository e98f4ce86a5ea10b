# O5: a drain never moves a primary whose output drifts in every tick

**Found by** an independent test of the operator commands, run by a model. The drain of a host waited until such a match had ended.

**Cause.** A move needs a replaying spare that agrees with the primary. Each drift replaced only the backup, so the primary never left.

**Fix.** A primary that must leave asks its differing backup to take over, as if it had lost the vote. No differing output has left, so players see one history.
The backup must be a copy from after the request, its predecessor on another host must have differed too, and the drift backoff must be at its bound.
The cause is then the program or the leaving host, and not the host of the backup. The destination becomes the only spare, and so the next backup.

**Test.** `primary_that_drifts_in_every_tick_can_migrate`. On a real cluster the drain took 1 to 5 s.

**Cost.** The move waits for up to two backoffs of 2 s, once the backoff has grown to that. The history shows it with the cause `drift`, and the backoff starts anew.
