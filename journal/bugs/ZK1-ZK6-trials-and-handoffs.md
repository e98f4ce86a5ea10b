# ZK1 to ZK6, and the rest of ZC4 and ZT1: fairness depended on guesses about locks

**Found by** an independent test of the fixes of ZT1 to ZT4, run by a model. ZK2, ZK3, ZK4 and ZK6 were regressions against 0.2.0.

| Id | Symptom | Cause |
|---|---|---|
| ZK4, ZK5 | A polled counter of permits or bit lock aborted the match | The poller stopped at a guess of the free value, which only some waiters could reverse |
| ZK2, ZK3, ZT1 | A waiter that sleeps never got a polled lock | A sleep reversed no guess, and an unrelated spin reversed a right one |
| ZK1 | A second wake-up hid a starved mutex waiter | Only the last wake-up was evaluated |
| ZK6 | Gaps of 2 s after `sem_post` under a spinlock | The waker went behind all other threads, with its spinlock |
| ZC4 | Waiters of Java's locks and Rust's `RwLock` starved | Their futexes do not show that the lock was taken back |

**Fix.** A wrong guess now costs a bounded number of single steps, so the runtime can keep trying the alternatives. [The manual](../../docs/runtime.md#fairness-of-locks) has the rules.

- Every thread eventually runs against every phase of every poller, in a trial after which the poller steps back. No evidence that it waits is needed. The three rules that reversed the guess are gone.
- The guess only selects the default phase. It now tests behaviour: an atomic instruction takes a lock if a dry run that repeats it is refused, for `xadd` also at zero.
- In a handoff the waker stays ahead of all other threads, and gets the CPU back if the woken thread waits in a loop. So a thread that only waits again can get a handoff too.

The matrix showed one more bug: an inner loop of `-O0` code repeats the registers, so a probe took that for the period, and the spin was preempted at random. The period now includes the stack frame.

**Rejected.**

- Rotating the stop of a poller in every turn: a waiter that counts its retries would then cause a preemption of 1 s again and again.
- Watching the lock with page protection: its page holds other hot data.
- Ending every handoff after its probes: the woken thread may hold a spinlock there. That is done only once the probes have missed a spin.
- Moving all pollers of one lock in a trial: each then needed a new detection, and eight pollers slowed the tick to 20 Hz.

**Tests.** `locks.rs` of the conformance suite, and the two `a_polled_*` tests that were expected to fail. Its `lock_matrix.cpp` has 21 locks, 6 waiters and 7 pollers.
Seeded cases of it, with `-O0`, `-O1`, `-O2` or `-Os` and one or two pollers, gave these results with `understudy check --duration 6s` on a loaded machine:

| Build | Of 114 cases, those that exit without a preemption or a difference in the replay |
|---|---|
| Native, one core | 114 |
| Release 0.2.0, with a timeout of 12 s | 75 |
| Before this fix, with a timeout of 12 s | 59 |
| With it, with a timeout of 25 s | 114 |

**Cost.** Beside a poller, a trial single-steps two rounds of the poller and about 250 instructions of the thread. A handoff single-steps up to 512 instructions.
Each detection of a spin adds a dry run for each effective atomic instruction. The first wait for a Java lock or `RwLock` that its owner keeps taking back lasts 0.1 s.

**Open.**

- A waiter that counts its retries and makes no syscall causes preemptions if the default phase is wrong. The known case is a reader-writer lock that counts down to a negative limit and is compiled with `-O0`. Release 0.2.0 runs it without one.
  `a_counting_waiter_of_an_ambiguous_lock_is_not_preempted` is marked `should_panic`.
- A lock that is no plain futex is still starved if its owner blocks only under it, for more than 2.5 ms each time. That looks like a worker with one job in each tick, which must get no handoff (ZT2).
  `a_lock_with_a_condition_variable_and_a_slow_owner_is_available` is marked `should_panic`. With two such owners of one Java lock, the tick had gaps of up to 4.8 s.

**Regressions of the first version**, found by an independent test of it, run by a model. Only its scripts show QK1 to QK5.

- QK1, QK5: sweeps beside pollers with long cycles froze a match for up to 6.7 s. Trials now have a budget of steps.
- QK2 to QK4: workers that were woken 120 times a second got handoffs, which slowed a pool, or caused preemptions at a spinlock that counts its retries.
  The bound on the mean interval fell from 12 to 2.5 ms, a process gets one such attempt in 100 ms, and `rep` is no wait loop.
  QK4 remains above 400 wake-ups a second: a worker that reaches its waker's counting spinlock after the probes causes one preemption.
- QK6: a poller that found a job during a trial was left under its spinlock. It now runs before the thread of the trial. Test: `a_poller_that_finds_a_job_in_a_trial_causes_no_preemption`.
