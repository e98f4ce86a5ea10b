# YL5, YL6: a drift beside a draining host, and a loop beside a dead spare

**Found by** an independent test of the fixes of WV2 and YH4, run by a model. Both are regressions of those fixes.

**YL5.** The backup drifted while the host of the spare began to drain, and the match stayed frozen. It is [seed 138145](seeds-racks-and-votes.md), whose fix the case passes with.

**YL6 (open).** The only spare crashed, and 3 s later a flipped bit made the primary loop. It overwrote the intact backup.

**Cause.** A primary that computes waits 2.2 s for a spare to show the length of the step, even if the host of that spare has failed. Its step is ended after 1 s, and its state then wins.

**Attempt.** A spare on a failed host counted only for the expected length of a pause. The freeze fell to 0.4 s, with the right state.
But a damaged backup that skipped a long step then won while both spares paused for 2.6 s. A pause looks like a crash and is more frequent, so the change was dropped.

**Not tried.** Letting a backup that has finished the step win against a primary whose step was ended.

**Test.** `primary_that_spins_is_replaced_within_1_s_after_the_crash_of_its_spare` is expected to fail.
