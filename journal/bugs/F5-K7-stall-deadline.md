# F5 and K7: a stall is judged by the wrong work

**Found by** an independent test of the runtime, run by a model (F5), and by seed 132919 of the simulator (K7). Each tick of 700 ms replaced a healthy backup. A backup that hung was allowed as long as its primary had hung.

**Cause.** A follower was allowed the local wall time of its next unreported step. A process reports a step without outputs only with a later one, and the wall time includes the time for which the process was stopped.

**Fix.** The allowance covers all steps that the follower was given, up to the next one with updates. Time in which the local process or its host was stopped counts for 1 s at most in a step.
It counts at all because a slow disk may delay both members. A process that spins cannot be told from one that works, so a backup that runs gets the same time, within the hang timeout.
A backup reports when its host sees the process stopped or in an uninterruptible wait, as a spare does. From then on it gets at most 1 s of the local time of the step.

**Test.** `long_tick_after_short_steps_replaces_no_backup`, for which the simulated process delays its reports as the real one does, `hang_of_the_primary_does_not_prolong_the_wait_for_a_hung_backup`
and `long_step_of_the_primary_does_not_prolong_the_wait_for_a_blocked_backup`.

**Open.** A backup that spins in a step that was long on the primary too is allowed as long again. A shorter limit would replace healthy backups on slower hosts.
`long_step_of_the_primary_does_not_prolong_the_wait_for_a_spinning_backup` is expected to fail.

**Cost.** One read of the process state for each 50 ms of a long step, and on a backup one for each answer during such a step.
