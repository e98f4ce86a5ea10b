# X8: clocks that are wrong by 10 to 200 times

**Found by** an independent test of the runtime, run by a model. The fixes apply from the third machine version.

| How it showed | Cause | Fix | Now |
|---|---|---|---|
| A worker with jobs of 4 ms and `usleep(1000)` slowed 30 Hz to 6 Hz | Only a clock read charged computation, so the sleep began at the start of the step | A syscall that starts a relative timeout ends a segment. For irregular jobs, a late step adds their measured excess to the next record | 30 Hz |
| After 1,000 bare reads, a budget of 20 rounds ran 300 | Both loops had one key | Keys hold the call site, and the vDSO enters the runtime at another site | 20 rounds |
| An occasional budget of 5 rounds ran 1,200 in a light server | Only the read limit, at up to four times the usual count, ended the step | The 17th read of a loop takes a sample unless its site is known to be cheap. The limit is 16 above the peak | 15 to 19 rounds |
| 40,000 reads measured 45 ms instead of 1.3 ms | They were charged as a busy-wait | The next run gets twice the reads at the cost of working, which suffices only for a loop with a fixed count | 7.9 ms |

**Rejected.** The return address of the vDSO is always in the C library, and two loops of one function have one stack pointer. Keys by the index of the read
fail when the number of entities changes. A read cannot cost less than 200 ns without dropping the long reads, which end the calibration loop of .NET.

**What went wrong.** More reads now enter the runtime, and those were never long, so `calibration` failed. They now count towards the long reads too.

**CPython** has one native stack for both loops of the second workload, and ran 1,372 rounds instead of 31. The runtime now recognises the running frame of CPython 3.11 to 3.13 by its
structure, and the call site holds the bytecode addresses of four frames. Learning such words for any interpreter was rejected: stale pointers on the stack would split the estimates of all programs.

**What remains.** Go, Java, Node and those versions of CPython run about their native number of rounds. Other interpreters still have one estimate for both loops.

**Tests.** `a_worker_*_holds_the_tick_rate`, `a_budget_and_a_loop_of_bare_reads_have_separate_estimates`,
`an_occasional_budget_ends_early_in_a_light_server_with_many_reads`, `a_loop_with_a_fixed_read_count_is_not_charged_as_a_busy_wait`, `two_loops_of_cpython_have_separate_estimates`.

**Cost.** A heavy server pays for each relative timeout as for a clock read. A light server takes one more step for each new loop of reads, and for each new peak of its read count.
