# QT1 to QT5: the probes of handoffs had no bound

**Found by** an independent test of [the trials and handoffs](ZK1-ZK6-trials-and-handoffs.md), run by a model. All five were regressions against 0.2.0.

| Id | Symptom | Cause |
|---|---|---|
| QT1, QT5 | A contended mutex or a semaphore pool ran at 6 to 14 of 30 ticks a second, and a burst of jobs froze a Python match for 5 s | Every handoff single-stepped up to 512 instructions |
| QT2 | A preemption every 1.3 s | A floating-point loop has constant flags, so a probe took it for a wait loop and switched it out under its spinlock |

**Fix.** A process gets one probe in 10 ms of guest time, with a burst of 32. Above that rate the woken thread runs without probes.
The limit ends once a probe has found a wait loop and a handoff has ended in a preemption, since preemptions cost more than probes.
A loop without `pause` is a wait loop only if its vector registers are constant.

**Rejected.** Refusing the handoffs above the limit: a tick that takes a retaken mutex many times would wait 10 ms for each.

**Tests.** `frequent_handoffs_are_not_all_single_stepped` counts the probes from within the guest. `a_handoff_does_not_end_in_a_floating_point_loop` covers QT2.

**Cost.** Probes take about 5% of a core at most. A program that exceeds the limit and wakes threads under a spinlock that counts its retries (ZK6) is preempted once, and then pays for every probe.
If no probe reaches its spin, the preemptions can repeat. A probe misses a waiter without `pause` that counts in floating point.

**Open.** Both need a spinlock that counts its retries without a syscall. Their tests are marked `should_panic`. The known fixes were not tried, since each reopens a worse bug.

- QT3: a worker that is woken over 400 times a second reaches the spinlock of its waker after the probes, and is preempted once. Dropping speculative handoffs would reopen ZC4.
  Test: `a_worker_that_spins_after_the_probes_of_a_handoff_is_not_preempted`.
- QT4: a trial switches a thread out under a spinlock that the job of a poller needs, which causes repeated preemptions. Limiting trials to threads that have spun would reopen ZK2 and ZK3.
  Test: `a_trial_does_not_switch_a_thread_out_under_its_spinlock`.
