# YL5, YL6: a drift beside a draining host, and a loop beside a dead spare

**Found by** an independent test of the fixes of WV2 and YH4, run by a model. Both are regressions of those fixes.

**YL5.** The backup drifted while the host of the spare began to drain, and the match stayed frozen. It is [seed 138145](seeds-racks-and-votes.md), whose fix the case passes with.

**YL6.** The only spare crashed, and 3 s later a flipped bit made the primary loop. It overwrote the intact backup.

**Cause.** A primary that computes waits 2.2 s for a spare to show the length of the step, even if the host of that spare has failed. Its step is ended after 1 s, and its state then wins.

**Attempt.** A spare on a failed host counted only for the expected length of a pause. The freeze fell to 0.4 s, with the right state.
But a damaged backup that skipped a long step then won while both spares paused for 2.6 s. A pause looks like a crash and is more frequent, so the change was dropped.

**Fix.** The runtime reports whether it has interrupted a step. If no spare answers, a primary that computes beyond a step in which the backup has blocked runs on during the vote.
It wins only if that computation ends, so a backup that has skipped a finite one still loses. A preemption in a step that was short on the backup opens a vote, which the backup wins unless a spare contradicts it.
This also covers a loop of cheap syscalls, whose steps are short, in a match without a spare.

**The mirror image.** The repair after a vote uses the pages of the spare, so no replaying spare was left. If the next step of the intact primary was long too, the outvoted backup took over. Its step times no longer count.
A damaged primary that skipped or crashed in a step in which the other replicas were preempted overwrote them, since a preemption ended every vote. The backup now takes over; see `primary_that_skips_an_interrupted_computation_is_outvoted` and `preempted_backup_takes_over_from_a_primary_that_has_crashed_in_that_step`.

**ZV2**, found by an independent test of this fix, run by a model: a spare that was copied after the damage looped too, and contradicted the backup.
A copy now ends the wait for the computation only if the members have been compared since. `unverified_copy_of_a_looping_primary_does_not_outvote_the_backup` shows it.
If that loop makes no syscall and is preempted, the copy still decides, since nothing shows whether the computation ends.

**Test.** `interrupted_loop_of_the_primary_does_not_overwrite_the_backup`, `backup_that_skips_an_interrupted_computation_is_outvoted`, `backup_that_skips_an_interrupted_computation_loses_once_that_ends`.

**Open.** The match is frozen until the dead spare is forgotten, as in [TC1](TC1-timeouts-of-the-drift-vote.md). `primary_that_spins_is_replaced_within_1_s_after_the_crash_of_its_spare` is expected to fail.

**Cost.** A field in `StepStatus` and one in acknowledgements. A follower wakes its agent after each interrupted step of 50 ms or more. Without a third replica, a damaged backup now also wins if it skips a computation of over 15 s, or one that is preempted, as in [YH4](YH3-YH4-YH5-members-in-a-long-step.md).
