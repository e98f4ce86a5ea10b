# YH3: two followers that do not finish one step

**Found by** the simulator, in seeds 91913, 93465, 153950, 207345, 283822, 390021, 417322, 479917, 487417, 537628, 646761, 712964, 730693 and 921096.
In each, `DamageSpare(Stopped)` hits two spares that become the backup in turn. The same faults on a real cluster of three hosts:

| Fault of both followers | The agent sees | Freeze on e1e800d | Now |
|---|---|---|---|
| SIGSTOP | State `T`, so blocked | 0.8 s | 0.8 s |
| The freezer of cgroup v2 | State `S` in `do_freezer_trap` | 15.8 s | 0.8 s |

**The simulator was wrong about SIGSTOP.** It showed a stopped spare as running. It now shows it as blocked, and the 14 seeds pass so.
The former behaviour is `SpareDamage::Spinning`, and each seed with a stopped spare runs a second time with it, under the same checks.

**The agent was wrong about the freezer.** It took a frozen process for one that computes. It now reads the wait channel of a sleeping process whose step is overdue.

**Open.** The second run of the 14 seeds fails. Two followers that spin for 5 s send the same messages as two that run a step of 5 s which a damaged primary has skipped.
A rule that resumes within 3 s therefore releases wrong output in `primary_that_skips_a_long_step_is_outvoted`. The primary cannot repeat the step, since it has overwritten the earlier state.

**Tests.** `stopped_successor_of_a_spinning_backup_is_replaced_within_1500_ms`, and `the_wait_channel_distinguishes_a_frozen_process_from_an_idle_one`, which checks only the names.

**Cost.** One more read of `/proc` for such a process, and a second run of the seeds that stop a spare.
