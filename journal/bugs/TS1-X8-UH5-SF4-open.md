# Open: TS1, X8, UH5, SF4, and a Java program with 200 threads

| Id | What was found | What stands in the way |
|---|---|---|
| TS1 | A tick that spins for another thread only once, after it has become native, stalls until the CPU timer preempts it. `a_tick_that_only_once_spins_for_another_thread_needs_no_timer_preemption` is expected to fail | A native run has no point that all replicas can name. [The options](../native-threads.md#options-for-the-first-long-job) are unchanged, and only translating every tick closes it |
| X8 | Nothing new was tried | An interpreter other than CPython has one native stack for both loops, and [learning its program counter](X8-wrong-estimates.md) splits the estimates of all programs |
| UH5 | Nothing new was tried | An idle match sends a keepalive every 0.25 s, so no replica can date a failure more closely before the detector does. [An earlier stop](UH5-clocks-run-in-a-freeze.md) loses idle time on every noisy link |
| SF4 | The [ramp](SL7-slices-of-page-faults.md) does not help. With a child `node -e 1`, the longest step took 49 to 53 ms without it and 58 to 62 ms with it, in two runs each at a load average of 100 | The step was not profiled. It is probably the mapping and the scan of the code of Node, which are single syscalls |

## Java with 200 threads

An independent test saw such a program take 38 s instead of 2.9 s. That program was not kept. One with 200 threads that compute takes 2.8 s natively on one core, 2.6 s on `fea19856`, and 5.0 s with slices.

`-XX:+PrintCompilation` confirms the guess of that test. The compiler gets one turn in 200, as on Linux. But its code is cold, so that it needs several times the CPU time, and the other threads interpret meanwhile.
On a loaded cluster, the first optimised method took 1.4 to 2.0 s. It took 4.1 s once the count of a background slice could fall as far as cold code needs.

So among 16 or more runnable threads, a turn now lasts for a number of branches, and has up to one slice for each eight of them. The method then took 1.3 s. That is one run each, and the whole program took 9.6 s against 7.9 s before the ramp, so the lead stays open.
Half of the core for the thread that was woken last was rejected, since each safepoint wakes all 200 after the compiler. Test: `short_slices_cost_no_turns_among_many_threads`.
