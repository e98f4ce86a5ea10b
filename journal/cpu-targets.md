# What stands between the CPU and its targets

All figures are from release builds of `e5bdcdab` on an idle VM of 32 AMD EPYC cores (family 25). Lists have three runs in rotation, and a star marks one with over 20 s of steal time.

| Load | Ratio | Target | Unprotected, cores | Match processes | Agents |
|---|---|---|---|---|---|
| `small` | 4.83, 5.40, 5.07 | 3.5 | 0.42, 0.37, 0.39 | 0.78, 0.78, 0.75 | 1.26, 1.24, 1.20 |
| With three copies | 4.74, 5.20, 4.95 | 3.2 | 0.42, 0.32, 0.37 | 0.78, 0.66, 0.72 | 1.20, 0.98, 1.13 |
| Draining `full` | 3.45, 4.13\*, 3.39 | 2.8 | 1.88, 1.83, 1.87 | 2.29, 2.51, 2.17 | 4.21, 5.03, 4.17 |
| With three copies | 2.82, 2.95, 3.00 | 2.3 | 1.84, 1.63, 1.86 | 1.70, 1.57, 1.78 | 3.47, 3.23, 3.79 |
| Waking `full` | 1.82, 1.61\*, 1.78 | 2.0 | 5.42, 5.73, 5.25 | 3.87, 3.56, 3.56 | 6.01, 5.65, 5.76 |
| With three copies | 1.80, 1.79, 1.63 | 1.8 | 4.93, 4.42, 5.37 | 3.33, 2.92, 3.23 | 5.54, 4.97, 5.53 |

## The price of a wake-up

In [`wake_up_cost.c`](probes/wake_up_cost.c) two processes wake each other and do nothing else. The runs used an unformatted version of it.

| µs of CPU time for one wait and one wake-up | Wait without a timeout | With one |
|---|---|---|
| Both on one core | 3.7, 3.5, 4.5 | 4.2, 4.7, 5.4 |
| On two cores, which become idle | 20.6, 22.0, 21.6 | 28.0, 27.8, 32.8 |

Linux wakes a thread on an idle core if there is one, so an idle VM mostly pays the second row.

## A Redis write: 619 to 628 µs, against 190

This is one run with four copies, from `/proc/PID/task/*/schedstat`. Its total was 626 µs.

| Threads | µs for a write | Wake-ups | Their causes |
|---|---|---|---|
| Shard of the primary | 228 | 4.0 | The request, the result, and two acknowledgements |
| Shards of the followers | 149 | 3.4 | The record and the digest entry on the backup, and both together on a third member |
| Match processes | 109 | 2.6 | Two executions at once, and the batches of the others |
| Proxy | 81 | 2.0 | The request and the reply |
| Heartbeats and other periodic work of four agents | 44 | 1.0 | None depends on the writes |
| The rest, mostly the check of the system directories | 15 | | |

**Thirteen wake-ups at the price above are 280 µs before any work.** On this VM, Redis with `WAIT 1 0` takes 204 to 216 µs, so it misses the goal too. The goal came from a machine where that took 56 µs.
Understudy is 3.0 times as expensive as `WAIT` here, and a development build was over 10 times on a busy Xeon VM. The ratio depends on the machine, so this is no gain.
A write of one client in a closed loop shares nothing, and twelve of the wake-ups follow from the proxy, the separate processes and the commit on three members.

## `small`: 335 µs a tick, against 230

The unprotected game takes 66 µs. The match processes take 128 µs, and the agents 206 µs. Three copies cost almost the same, probably since the fourth is deferred, and only four allow the long batches.
Twelve seconds after the start, a tick had 2.3 wake-ups of processes, 1.2 of shards and 0.3 of other threads. That is about 80 µs, and the rest is mostly cold code and data.
A [build with a profile](profile-guided-builds.md) leaves 314 µs.

**One idea is left, and it is measured: a shard and its processes on one core.** With each shard pinned by hand, in one run each and minutes apart, shards fell from 176 to 130 µs and processes from 112 to 76 µs.
With the periodic work that is 228 µs, about the target. It is not built, for the reasons below.

## Draining `full`: 6.3 to 6.5 cores, against 5.2

The match processes take 2.2 to 2.3 cores, which leaves 3.0 for agents that take 4.2, or 3.7 to 3.9 with a profile. Their UDP for the players alone is most of the 1.9 cores of the unprotected game.
So the rest of the agents must shrink by over a third, and [it has no hot spot](shard-wake-ups.md#the-floor). Nothing new was tried for this load.

## What was tried

[`shard_wake_ups.patch`](probes/shard_wake_ups.patch) applies to `e5bdcdab`, and has the first two options behind the letters `t` and `a` of `CPU_PROBE`. The Redis runs have four copies, and ran side by side on eight cores each.

| Option | Redis write, µs | `small`: processes, cores | `small`: agents, cores | Decision |
|---|---|---|---|---|
| None | 712, 639, 626 | 0.78, 0.78, 0.75 | 1.26, 1.24, 1.20 | |
| A `timerfd` that stays set across waits, instead of the timeout of `epoll_pwait2` | 644, 650, 613 | 0.75, 1.04\*, 0.72 | 1.16, 2.02\*, 1.17 | Rejected: at most a few percent, and one run was worse |
| A shard pins each process to its own present core before it wakes it | 688, 649, 635 | 0.56, 0.65\*, 0.61\* | 1.03, 1.34\*, 1.21\* | Not kept, although the processes gain 17 to 29% |
| Shards and their processes pinned by hand | 686, 648, 629 | See above | | Not built |

Pinning gains nothing for Redis, whose wake-ups mostly cross hosts. For `small` it runs a tick group in series, and a pinned process waits for a busy core while others are idle.
Its effect on T7, T8 and the freeze is not measured, and a policy must release a match that turns heavy or takes over. That is the next step.

| Wrong guess | What the measurement showed |
|---|---|
| A quarter of the samples in `finish_task_switch` mean a costly switch of match processes, such as the `rdtsc` trap | Shards and heartbeats have as much for each wake-up, and Redis and the reference game [leave that trap off](code-patching.md) |
| One periodic task explains the 200 wake-ups a second of an idle agent's workers | A trace shows many timers, the most frequent every 25 ms. All together are 15 to 23 µs of a write |
