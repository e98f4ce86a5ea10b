# SL3 and SL10: an idle spin or a loop of `memset` ended the match as hung

**Found** by an independent test of `2517e9da`: `cases/slices/long_spin_abort.py` and `short_fill_slowdown.py`.

**How it showed.** A worker that polled 256 empty queues was aborted after 60 s. A `memset` of 4 KiB took 14 to 19 times as long in a translated thread, so a job of 8 s was aborted too.

**Cause of SL3.** A slice end probes for spins of 512 instructions, and a longer one counted towards the hang timeout. [Background jobs](../native-threads.md#hangs-and-overload) were already exempt, so the case passed.
But that needs a tick thread that is blocked. Two variants remained: a server that waits for its first input without a timeout, and a tick that is always late.

**Fix.** Every tick restarts the hang timeout of all threads. Before an abort, while a timer or an input can still wake a thread, the runtime probes for a spin of 16,384 instructions, and restarts the timeout if it finds one.

**A regression of that fix (BF1),** found by an independent test: a tick thread in a cyclic list was taken for an idle spinner, and never aborted. The exemption now excludes a thread that has blocked within the latest 64 ticks,
which covers the workers of a tick too. Excluding every sender of updates was rejected, since a thread may spin for inputs and answer them. Test: `a_long_spin_of_the_tick_thread_is_a_hang`.

**Rejected.** Suspending the long spin, as `fea19856` did, costs a single step for each of its instructions whenever another thread has run: several milliseconds in each step. So it keeps its slices, and uses the idle time of its core, as on Linux.

**Cause of SL10.** From 4,096 elements on, a repetition left the code cache before and after it ran, each time with a save and a restore of the vector state.

**Fix.** A routine in the cache subtracts the whole cost if the counters cover it. A fault refunds the rest, and takes the old path. Slices end where they did, so no machine version is involved.

| Version | 4 KiB fills, against native |
|---|---|
| Before | 14.3 times |
| With `pushf`, and a division of all counters each time | 2.7 times |
| With `lahf`, and the instruction's own counter first | 1.5 to 1.9 times |

**The rest of SL10.** The hang timeout still counted translated CPU time, so 20 native seconds without a syscall could reach it. On machine version 5 a third of that time counts, since the largest measured slowdown is 2.8.
A hung translated thread therefore ends its match after 180 s instead of 60 s. `assert_hung` now also requires that the abort is not early.

| Rejected | Reason |
|---|---|
| Estimate the native time from the samples of the CPU timer that hit copied instructions | It misses the overhead in caches and predictors, and a loop of one jump has no such instruction |
| Count branches instead of time | A loop with megabytes of straight code would never be a hang |
| Let the thread run natively once it reaches the timeout | A preemption in each second, and a copy of every follower after each |

A loop of single-stepped instructions, or hot code beyond [the largest cache](SL4-SL6-PR4-cliffs-of-the-translator.md), is slower than that factor allows for.

**Tests.** `a_long_idle_spin_is_no_hang_while_a_thread_waits_for_inputs`, `a_job_is_no_hang_while_a_tick_that_never_blocks_sends_updates`, `an_endless_computation_without_a_tick_is_a_hang`.
`check_short_repetitions` in `unusual_instructions.c` and the fixture `machine_4/slices` check the counts. Only the case measures the speed.
