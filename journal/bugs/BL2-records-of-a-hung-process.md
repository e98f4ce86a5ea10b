# BL2: the records of a hung process discarded the last working one

**Found by** an independent test of the fix of [BQ1](BQ1-records-of-a-dead-process.md), run by a model.

**Symptom.** Two members deposed each other in a partition, the process of the winner got SIGSTOP, and the partition healed. The match stayed frozen, and was lost once that process was killed.

**Cause.** The winner had shown that it could continue when it appended its records, but delivered them much later, and only a dead process held them back.

**Fix.** The evidence must be as recent as the damage. If the log would discard the only other process, the primary first runs one more step, even while it holds output. It withholds the log while that step runs or its process is blocked.
The member then takes over, by a hand-over or for the silence. The reply to a seal says that the process has stalled, so the claimant does not adopt those records either.

**The first attempt** only counted a blocked process as a missing one. A primary without a follower stops after 250 ms of held output, so its process is idle, and nothing looked at it. Asking the host about an idle process covered SIGSTOP,
but not one that spins or starves from its next step on: the simulator still froze for 21 s. The host is still asked, since no step can run during a snapshot.

Replacing the log only together with the process, by a copy to a second process, was rejected. It would make every lost race of two members cost a whole copy (BQ3).

**Cost.** One step before such a member gets the log, and one byte in the reply to a seal. A winner that is in a step of over 300 ms at that moment loses the match to its rival.

**What remains.** The process can hang after that step and before the copy is complete. P6 counts the lost race as a failure from then on.

**Test.** `winner_whose_process_hangs_does_not_discard_the_process_of_its_rival`.
