# ZC3, ZC4: a thread was switched out only while it held a lock

**Found by** an independent test of the clients and connectors, run by a model.

- **ZC3.** A loop of `lock; read flag; unlock` kept the lock from the thread that would set the flag. The match hung, or was aborted as a deadlock.
- **ZC4.** A thread that made all its blocking syscalls under a mutex kept that mutex from the tick for good.

**Cause.** A spin always stopped at its least register state, which can be in the critical section. A futex wake-up never switched threads, so the waker always took the lock back first.

**Fix.** From the third machine version, a spin stops where the fewest bytes that its atomic instructions change differ from their released values.
And a waker yields to a starved waiter; see [ZT2](ZT1-ZT4-guesses-about-locks.md).

**Rejected.** Stopping at each point of the spin in turn needs no guess, but two threads that poll one lock would then keep waking each other, at a timer tick of CPU for each turn.

**Tests.** The `a_polled_*` tests of the conformance suite.

**Cost.** A spin with atomic instructions is single-stepped once more.

**Limit.** A lock without a futex is still starved if its owner blocks or yields only under it, as on one core without preemption.
