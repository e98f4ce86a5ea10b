# The cold step, second pass

## Problem

A match has four processes, so each cost of the runtime counts four times. In `bench cpu --matches 100 --hosts 4` the processes took 2.5 cores and the agents 4.3.
A profile of one process, with fat LTO, gave these microseconds for a tick:

| Game | Game itself | Runtime | Host kernel | Sum |
|---|---|---|---|---|
| `small`, draining | 9 | 21 | 12 | 42 |
| `full`, draining | 154 | 87 | 12 | 253 |

The first profile was of a build without LTO, and again overstated the runtime. Check for small generic functions in a profile before trusting it.

## Method

A cluster on a shared machine varies by 25%, which hides every single change. `cargo bench -p understudy-supervisor --bench cold_steps` instead runs one log in up to 200 processes at its real
rate, and interleaves the processes of several runtimes. Two copies of one runtime differed by 3%. Each candidate had a flag byte that was patched in the executable, so one build gave all variants.
All figures are from six cores of a 32-core Xeon VM with Linux 7.3, under a load average of 70 to 90.

## Changes

| Change | Measurement, µs a tick | Gain by itself |
|---|---|---|
| The code in two huge pages that all processes share. `MADV_COLLAPSE` works on a memory file although `shmem_enabled` is `never`, which [the first pass](step-cost.md) had missed | `small`: 37.5, 38.3 to 34.3, 34.6 | 3.5 µs a wake-up |
| No prefetch of 37 code pages, which that makes needless | 34.3, 34.6 to 34.2, 32.7 | About 1 µs |
| Followers do not measure their steps | 34.3, 34.6 to 30.8, 30.1 | 4 µs a step |
| `futex_wait` instead of `futex`. The seccomp filter checks an argument of the latter, and each process has its own cold copy of the compiled filter | 31.7, 31.0 to 29.4, 28.5 | 2.4 µs, but none if the step reads the CPU clock, which runs the filter anyway |
| The primary measures short intervals with the time stamp counter | Waking `small`: 78.8 to 74.0. Waking `full`: 364 to 342. Draining `small`: 36.9, 36.2, 38.3 to 35.4, 35.5, 38.0 | 1 to 2 µs a step |
| A short path for the datagrams of players, copies of a constant size, no scratch buffer, and no work for empty tables | `small`: 46.0, 47.6 to 40.0, 39.1. `full`: 256 to 224 | 7 µs a step, and 0.2 µs a datagram |
| The memory monitor reads the CPU clock of a process, and its status only if it can have grown | The thread took 5.8 µs for each match and tick | Not timed afterwards |
| A shard does not read the pipe after each notification, and a batch has one notification | Part of the shard's figures | |

| All together | Before | Primary | Follower |
|---|---|---|---|
| `small`, draining | 47.4, 45.9, 48.3 | 35.4, 35.5, 38.0 | 31.9, 31.7, 33.9 |
| `small`, waking | 97 | 74 | 70 |
| `full`, draining | 257, 247 | 223, 218 | 219, 208 |
| `full`, waking | 403 | 342 | |
| `small`, draining, 15 ticks a wake-up | 10.3 | 9.3 | |

The cost of a datagram was not cache misses on scattered state, as expected, but stalled loads: addresses of 136 bytes and large enums were written field by field and then copied whole.
The table of players already was one array.

**Pages of zeros.** A page of zeros that stays unwritten between two digests is freed. After 30 s, the primary and the backup of OpenArena had 8 MiB of private memory each, and 20 MiB without this.

## What failed or was not built

| Option | Result |
|---|---|
| Prefetching the pages that the registers and the stack of the waiting thread point to | 29.4, 28.5 with it, and 29.3, 28.8 without |
| Prefetching the runtime's static data, GOT and vtable | 29.4, 28.5 with it, and 29.4, 28.4 without |
| Huge pages for the 32 MiB of `full` | 212, 215 to 206, 207. Write protection splits the pages in use, so less would remain. Only a load uses them ([rebuild-cpu.md](rebuild-cpu.md)) |
| Followers that hash their output and write none | Not built. A follower needs the unacknowledged updates to take over. The hash itself takes 1 µs |
| Encoding outputs straight into the ring | Not built. All copies of a `full` tick take 7 µs, and this would save at most half |
| One syscall that notifies the agent and sleeps | Linux has none. The write to the pipe lets the shard preempt the process, which later runs again only to sleep: two context switches for a Redis request |

## Floor

Of the 31 µs of a `small` primary in the last profile, the game takes 7, the host kernel 8, the first instructions after the wake-up 2.4 and the prefetches 3.5. The remaining 10 are spread over 40 functions.
So no runtime reaches less than about 18 µs for a wake-up, against 7 µs for a further tick in the same one: **the number of wake-ups matters more than their cost.**
A `full` follower takes 204 µs, of which the game takes 133. Four executions of the game alone are then about as much as the unprotected server with its packets.
