# QP1: one corrupt follower replaces an intact primary

**Found by** an independent test of placement and votes, run by a model. Damage made a step long on the spare, the backup lacked CPU in that step, and the spare took over after 15 s.

**Cause.** `has_skipped_long_step` counted a previous backup that was only runnable and late.

**Fix.** An acknowledgement has the CPU time of the running step. The previous backup counts only if that exceeded the duration on the primary by 20 ms, or if it was preempted.

**Open.** If separate damage makes one step long on both followers, and the first cannot vote, the second replaces the primary. The primary observes the same
as if it had skipped a long step, which takes only one damaged replica, so the rule stays. `two_damaged_followers_that_prolong_one_step_do_not_replace_the_primary`
is marked `should_panic`. `is_preemption_disputed` also counts a backup that was only late, if its successor is preempted.

**Test.** `starved_backup_does_not_support_a_damaged_successor_in_a_long_step`. The finder's script passed four runs with a starved backup, of which one reached the vote.

**Cost.** One field in `Acknowledgement`, and one syscall per 50 ms of a long step. If the primary is the corrupt replica and the backup is starved, the vote is a tie, which the primary wins.
