# Busy-waits on a clock that computing does not advance

These fixed costs still apply. [Estimates of computation](computation-clocks.md) were added to them later.

**Problem.** A replica must not measure time, so the clock moves only by fixed costs. If they are too low, a loop that
waits for its next tick takes longer than the tick and the match runs in slow motion. If they are too high, a tick that
merely reads the clock or polls often is charged more than its period, and the game skips a tick.

| Option | Verdict |
|---|---|
| One cost for each read | 50 ns makes any loop slower than that lag; 1 µs ends the step inside a tick with 1,000 reads |
| Costs that grow exponentially during a streak | 10,000 reads in a tick would be charged seconds |
| Recognise the loop by its registers | An interpreter looks the same whether it waits or works |
| Bounded costs that rise only while the thread neither blocks nor transfers data | Chosen |

The first three were rejected on paper. One pass over 1,000 sockets is not a loop, so a round counts only when the same
call on the same descriptor recurs. The step ends when the clock is 1 ms ahead, which turns the rest of the wait into a sleep.

`tests/programs/busy_wait.c` waits for 30 ticks, here in real time on a busy 32-core VM. CPU includes the driving process; three runs each.

| Loop | Native CPU | Runtime CPU | Worst lateness on the guest's clock |
|---|---|---|---|
| Clock only | 100% | 12 to 15% | 1 µs |
| `poll` with a zero timeout | 100% | 13 to 14% | 17 µs |
| `sched_yield` | 100% | 12% | 17 µs |
| `usleep(1)` | 28 to 31% | 14 to 15% | 50 µs |
| OpenArena with two bots | 1.6 to 1.8% | 1.2 to 1.4% | |

**Short sleeps.** At first a sleep was skipped only if it ended within 250 µs of the record's sample. The `usleep(1)` loop
then ended a step every 0.3 ms and used 38 to 41% against 33 to 35% natively. Skipping up to the full lead fixed that.

**Slow loops.** A loop that does about 0.1 ms of work in each round took 6.9 to 7.5 s for 1 s of ticks, because a round
was charged 16 µs. No fixed cost suits both it and a tight loop, so the runtime needs to hear about real time, and the
log is the only way in. Each record now says whether it is over 1 ms late, and a thread that was still waiting at the end
of the last step doubles or halves its costs accordingly. The same loop takes 1.01 s, at most 1.5 ms late.

Ordinary syscalls are not scaled, although that would let a background thread that computes yield to the tick sooner.
After a takeover every record is late, so a tick that drains a backlog of inputs would be charged the whole delay and skip
the next tick.
