# ZC2: threads that wake each other stopped the clocks

**Found by** an independent test of the clients and connectors, run by a model. Two workers passed jobs of 1.2 ms through semaphores and read no clock. A third thread ticked once in 20 s.

**Cause.** The estimates of segments that end at a thread switch were charged only at the next clock read, and were discarded without one. So each job took 2 µs.

**Fix.** From the third machine version, such estimates end the step with a measured sample. The 32nd switch of a step does too, since new work has no estimates.
The longest gap between ticks in that case is 0.15 s, at 23 ticks a second.

**Test.** `the_clock_follows_threads_that_wake_each_other_without_reading_it`.

**Cost.** One more step for each 8 ms of such work, and up to one in 10 ms for a program with 32 switches in a step.
