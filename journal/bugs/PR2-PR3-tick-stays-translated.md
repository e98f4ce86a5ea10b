# PR2 and PR3: a long tick stayed translated

**Found** by an independent test of `2517e9da`: `cases/reports/late_tick_stays_translated.py` and `tick_beside_receiver_stays_translated.py`.

**How it showed.** A tick that fits its period natively, but not when translated, had 9 to 19 ticks a second for good.

**Cause.** A thread became native after 10 s of blocks, with no slice end at which another thread was runnable. A late tick never blocks, and a receiver or timer thread is runnable in every long tick.

**Fix.** The missing rule is that a tick needs translation only if it cannot finish unless it is preempted. `native_trials.rs` tests that directly. After 8 ticks that take slices, the thread keeps the core for 4 ticks,
for a quarter more slices than it has needed. If it finishes them, it is native. Ticks of that length then no longer count as long runs, nor as a reason for translation while a sibling is preempted.
A young match identifies its tick thread after 12 ticks instead of 44. All of this follows from logged counts, so it needs no event.

**Rejected.**

| Option | Reason |
|---|---|
| Make every thread that sends the updates native | A tick that counts its retries while it awaits a worker also uses up slices. Natively it stalls for 1 s, and the followers are copied again |
| Decide by who has woken the other thread | The tick wakes a logger as it wakes a worker, and may await a worker that a timer wakes |
| A trial with a fixed bound of 100 ms | A tick that spins would have a gap of that length in each trial |

**Result.** Ticks a second and use of the core, over the first 20 s of `understudy check`, whose clock is CPU time, with a native tick of about 20 ms. One run each, on a Xeon VM at a load average of about 60. The rules were not tuned to these servers.

| Server | `fea19856` | Before | After |
|---|---|---|---|
| CPython, an idle thread | 29.9, 65% | 27.6, 100% | 29.7, 66% |
| CPython, with receiver, timer and logger threads | 29.9, 66% | 24.0, 99% | 29.6, 69% |
| C++, with receiver and timer threads | 29.9, 64% | 29.8, 97% | 29.9, 65% |
| Node | 30.0, 70% | 24.7, 99% | 29.3, 57% |
| Java, with receiver and timer threads | 29.3, 46% | 26.4, 70% | 26.8, 56% |
| Go | 29.9, 63% | 30.1, 90% | 30.0, 90% |

Java loses its ticks in the first 3 s, while its code is cold and translated. It then stays native.

**Cost.** A tick that spins wastes a quarter of its slices in a trial, at most once in 512 ticks. One that spins only rarely can pass, and then stalls for 1 s. The next trial is then 512 ticks later, and after a second stall 32,768.
A thread of a pool that runs nearly all ticks, each of several slices, now becomes native, so that a job on it delays the tick.

**Go** runs any goroutine on the thread of the tick, so that thread was never native, and a tick of two thirds of its period was late for good. It now gets trials once it has not blocked for 96 ticks. Translation then costs ticks all the time,
and a job of less than 3 s still meets no trial. In one run at a load average of 85, ticks of 64 to 123 ms fell to 21 to 55 ms after 107 ticks. After 77 more, the scheduler of Go moved the tick to another thread, which must prove itself again. Another run had only 21.8 ticks a second in its second 10 s, against 30 natively. Moving the result of the trial with the tick is the next thing to measure. The price is that of `fea19856`: the first long goroutine after that stalls the tick, for 1 s at most.
A job that never ends fails a trial about every 17 s, with one longer gap. Test: `a_tick_on_the_thread_of_a_scheduler_becomes_native_only_after_it_has_long_been_late`.

`scripts/measure_tick_rates.py` measures six such servers through a cluster. These are the medians of three alternating runs of `fea19856` and `699bc6ae` on a quiet AMD EPYC machine with 32 cores, in ticks a second and the longest gap in ms. A tick takes about 22 ms natively.

| Server | First 5 s: old; new | Seconds 5 to 20: old; new | Worst new rate in those |
|---|---|---|---|
| C++ | 30.0, 62; 28.4, 69 | 30.0, 64; 30.0, 51 | 29.2 |
| Go | 29.7, 68; **23.5**, 69 | 29.8, 84; **22.9**, 75 | 20.1 |
| Java | 19.7, 292; 23.7, 236 | 29.9, 67; 29.2, 71 | 28.2 |
| Node | 29.7, 61; **26.9, 87** | 30.0, 88; 29.7, 89 | 28.8 |
| Python | 29.8, 69; **23.8, 117** | 29.9, 62; 28.4, 62 | 26.8 |
| A JIT | 29.9, 57; **26.8, 80** | 30.0, 45; 30.0, 44 | 30.0 |

**The aim of 5% is missed** in the first seconds, and by Go throughout. The script calibrates in each run, so the two builds did not get equal work; passing both to one invocation would avoid that.
[A patch](../probes/go_tick_changes_thread.patch) keeps the tick of Go native when it moves to another thread. It passes the tests of Go, and is not applied, since its gain was never measured.

**Still open.** A tick of Go that is on time or changes its thread, a recorded match, and a tick beside a preempted job stay translated, and so do the workers of a parallel tick.

**Tests.** `a_long_tick_becomes_native_although_it_never_sleeps`, `a_long_tick_becomes_native_although_another_thread_wakes`, `a_tick_that_spins_for_another_thread_stays_translated`, and those of `native_trials.rs`.
