# ZT1 to ZT4: wrong guesses of the fixes of ZC2 to ZC4

**Found by** an independent test of those fixes, run by a model. ZT2, ZT4 and a part of ZT1 were regressions.

| Id | Symptom and cause | Fix | Test |
|---|---|---|---|
| ZT1 | A polled lock that is free at its higher value aborted the match, since a tie took the lowest value as free | `xadd` counts as an acquisition beside `lock add`. A tie is reversed when another thread spins, keeps yielding or is preempted | `a_polled_lock_that_is_free_at_one_*`, `a_polled_counter_of_permits_*` |
| ZT2 | A waker yielded under a spinlock, so its workers spun for up to 2 s, again and again | It yields only if it has taken the futex back | `a_thread_that_wakes_a_worker_keeps_running_while_it_holds_a_spinlock` |
| ZT3 | Short jobs on new threads slowed the clocks, since each had a key without an estimate | Exited threads share one key | `the_clock_follows_threads_that_wake_each_other_without_reading_it` |
| ZT4 | The yield of ZT2 stopped a Java `ForkJoinPool` worker within a lock-free poll, and the tick spun for up to 3 s | That of ZT2 | That of ZT2 |

**Cost.** A wrong guess costs two more detections of a spin.

**Superseded.** These fixes left locks on condition variables and waiters that sleep starved, and caused ZK1 to ZK6. See [trials and handoffs](ZK1-ZK6-trials-and-handoffs.md).
