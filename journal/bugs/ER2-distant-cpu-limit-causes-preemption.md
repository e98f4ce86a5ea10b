# ER2: a distant CPU limit got a single thread preempted

**Found** by an independent test, run by a model, in the unreleased support of `RLIMIT_CPU`. With a limit of one day, a computation of over 1 s was preempted, and all followers were copied again. The result was right.

**Cause.** The limits are timers, and with any armed timer no thread counted as alone.

**Fix.** A limit counts only once the CPU time left is within the hang timeout. Until then no run without a syscall can reach it, since the hang timeout ends that run first.
Both values are replicated state, so all replicas decide alike.

**Rejected.** Never counting a limit: a loop without syscalls would get no `SIGXCPU`.

**What remains.** In the last 60 s before a limit, by default, the thread is treated like any other beside a timer.

**Test.** `a_distant_cpu_limit_causes_no_preemption_of_a_single_thread`.
