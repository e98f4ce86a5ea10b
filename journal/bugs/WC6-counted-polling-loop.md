# WC6: Redis with `--io-threads 2` was preempted every second

**Found by** an independent test of the connectors, run by a model. The match served 35 requests a second, and its backup was replaced as often as it was preempted.

**Cause.** An idle I/O thread polls a counter 1,000,000 times, takes a free mutex and repeats. That cycle of 5 million instructions was too long for a probe.

**Fix.** From the third machine version a probe skips a loop that only loads, compares and counts in one register, up to the iteration in which a flag can change.
That state does not depend on where a replica entered the loop, so all find the same cycle. Emulating every iteration was rejected: it would take tens of milliseconds for each pass.

**What remains.** Each hand-over between spinning threads waits for timer ticks. 20,000 requests took 24.5 s without a preemption, and 3.3 s in a plain process on one CPU.
`cases/runtime/spinning_threads_are_slow.py` shows it.

**Tests.** `spin_with_a_million_polls_in_each_round`, `a_skip_gives_a_state_that_the_iterations_reach`. **Cost.** None.
