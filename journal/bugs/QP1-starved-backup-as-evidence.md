# QP1: one corrupt follower replaces an intact primary (open)

**Found by** an independent test of placement and votes, run by a model. Damage made a step long on the spare, the backup lacked CPU in that step, and the spare took over after 15 s.

**Cause.** `has_skipped_long_step` counted a previous backup that was only runnable and late.

**Attempt.** An acknowledgement has the CPU time of the running step. The previous backup counts only if that exceeded the duration on the primary by 20 ms, or if it was preempted.

**Open.** That fixes the simulated case, but the corrupt replica still took over in one run on a real cluster. The cause is unknown. `is_preemption_disputed` still counts a backup that was only late, if its successor is preempted.

**Test.** `starved_backup_does_not_support_a_damaged_successor_in_a_long_step`.

**Cost.** One field in `Acknowledgement`, and one syscall per 50 ms of a long step. If the primary is the corrupt replica and the backup is starved, the vote is a tie, which the primary wins.
