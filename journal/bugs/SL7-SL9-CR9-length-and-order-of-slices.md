# SL7, SL8, SL9 and CR9: slices that were too long or came too late

**Found** by an independent test of `2517e9da`, in `cases/slices/`, and CR9 by a code review.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| CR9 | A background loop of `repne scasb` or `popf` left 1 to 2 ticks a second | Neither was counted | A scan is translated as a loop of counted iterations. A single step counts as 512 branches | `a_background_job_of_scans_or_single_steps_delays_no_tick`, `check_scans` |
| SL8 | Two threads that wake each other left a tick one slice for each 64 of their runs | Overtaking was bounded by runs, not by their length | It is also bounded by the counts that they use, to one slice | `threads_that_wake_each_other_overtake_a_preempted_one_by_a_slice` |
| SL9 | 40 stalls of a follower for 50 ms made 73 ticks late | Every slice waited for the commit of the last but one | Only background slices do. Others run up to 48 steps ahead. One tick was late, by 12 ms | `only_slices_of_a_background_job_wait_for_each_commit` |

The case of SL8 already passed through the priority of tick threads, but with gaps of 170 ms. They are now 68 to 90 ms under the same load.

**Rejected for SL9.** With no bound but the 250 ms of held output, a tick that never blocks would give a job beside it that lead over a slower follower for good.

**Cost.** A scan runs one element for each iteration of a loop, and so loses the fast `rep cmpsb` of recent CPUs. That was not measured. A scan with a segment prefix or 32-bit addresses is still not counted.

## SL7 stayed open

A slice of 2^18 branches that each touch a new page takes 300 ms. Faults differ between replicas, so they can only lower a later count, and the first slice is the long one.
New threads could start at 2^12 branches and grow fourfold, with a step for each measurement. That was not built: a server that starts threads in each tick would pay four steps and four preemptions for each,
and a worker with a calibrated count would still stall. [A ramp](SL7-slices-of-page-faults.md) has since been built.

## A slice ran one large syscall too many

`a_background_job_of_large_syscalls_delays_no_tick` failed once in 15 runs at a load average of 200, with a gap of 45.5 ms. After a syscall had used up a slice, the probe for a spin ran on through the next one.
Such a slice now ends without a probe. In 12 runs side by side, the longest gaps beside reads of 1 MiB fell from 37 to 42 ms to 35 to 36 ms.
