# ZH1: a failover waited 10 s for a spare process in a frozen cgroup

**Found by** an independent test of the core, run by a model.

**Cause.** The snapshot reused the hung process. The agent gave up early only on a stopped process, and a frozen one has the state of an ordinary sleep.

**Fix.** A call fails once the process has been neither runnable nor on a CPU for 600 ms, whatever the reason, unless it waits for the agent to open content.

**Test.** `a_process_that_sleeps_during_a_call_counts_as_hung`. The freeze in the finder's script fell from 10.8 s to 1.1 s.

**Cost.** If a thread of the agent takes 600 ms to send a call, an intact process is dropped and copied again.
