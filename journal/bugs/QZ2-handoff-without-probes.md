# QZ2: a handoff without probes ends in a preemption (open)

**Found by** an independent test of the fix of QT1, run by a model. Beside a contended mutex, a worker that was woken 480 times a second under a spinlock
that counts its retries was preempted every 2 s. The match had 8 of 30 ticks a second.

**Cause.** The handoffs of the mutex use all probes, and a speculative handoff proceeds without them. If an earlier probe has found the spin,
the preemption instead ends the rate limit for the whole process, which brings back QT1 (QZ3).

**Fix to try.** Grant no speculative handoff while no probe is available. The rate limit stays, since QT1 slowed programs that use only plain mutexes.

**Test.** `a_worker_that_spins_in_a_handoff_without_probes_is_not_preempted` is marked `should_panic`.
