# X7, first part: a loop with `cpuid` freezes a match beyond its hang timeout

**Found by** an independent test of the runtime, run by a model. The fix of X6 would have added loops with `fnstenv`.

**Cause.** Each trap ended the run of the thread, which restarted the count of its CPU time, and cost no virtual time. So the step never ended, and no other thread ran.

**Fix.** From the third machine version an instruction that reads no clock is emulated within the run, so the hang timeout and preemption count across it. If another thread or a timer exists,
the thread yields after 64 of them, at a virtual cost. That point follows from the program alone, so the replicas stay in step. Charging time for a single thread too was rejected: its
steps would end, and each replica would then reach the hang timeout in another step.

**Tests.** `spin_with_cpuid`, `spin_with_fnstenv`, `an_endless_loop_with_cpuid_meets_the_hang_timeout`. **Cost.** None.
