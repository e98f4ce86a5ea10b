# WC6: Redis with `--io-threads 2` was preempted every second

**Found by** an independent test of the connectors, run by a model. The match served 35 requests a second, and its backup was replaced as often as it was preempted.

**Cause.** An idle I/O thread polls a counter 1,000,000 times, takes a free mutex and repeats. That cycle of 5 million instructions was too long for a probe.

**Fix.** From the third machine version a probe skips a loop that only loads, compares and counts in one register, up to the iteration in which a flag can change.
That state does not depend on where a replica entered the loop, so all find the same cycle. Emulating every iteration was rejected: it would take tens of milliseconds for each pass.

Each hand-over between spinning threads then waited for timer ticks: 20,000 requests took 24.5 s, and 3.3 s in a plain process on one CPU.
With [time slices](../time-slices.md) they take 3.6 to 4.9 s on a cluster. A round of 50 requests takes 3 ms of CPU, and about 8 ms on Linux.

**Tests.** `threads_of_redis_that_spin_for_each_other_hand_over_within_a_slice`, `spin_with_a_million_polls_in_each_round`, `a_skip_gives_a_state_that_the_iterations_reach`. **Cost.** None.
