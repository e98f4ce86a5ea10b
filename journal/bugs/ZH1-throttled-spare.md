# ZH1: a failover waits for a spare process that gets almost no CPU

**Found by** reading the fix of [ZH1](ZH1-frozen-spare.md). On a real cluster, a process with 64 MiB of pages and the policy `SCHED_IDLE` on a busy core prolonged a failover to 5.3 s.

**Cause.** The check accepted any process that was runnable, for up to 10 s in each call.

**Fix.** A call for which players wait fails if a reused process gets less than 20 ms of CPU in 1 s. The next attempt starts a new process, which gets the full time, so a slow host still completes the repair.

**Test.** `a_process_is_starved_below_2_percent_of_a_core`. The freeze above fell to 1.3 s.

**Cost.** A host that is overloaded to that degree takes a whole copy in place of the changed pages.
