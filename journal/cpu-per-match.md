# The CPU time of a protected match

## Problem

`understudy bench cpu` (40 `full` matches, 4 hosts of 4 shards) gave 2.0 times the unprotected CPU for a game
that wakes per input, against a target of 1.5, and 2.9 times for one that drains its socket per tick, against
2.2. Memory was 2.3 MiB per replica, against 2.

All figures below are from a 32-core VM that other work kept at a load of 30 to 120. The same build varies by 20%
between runs, so versions ran side by side, three times each. Counts of syscalls are more reliable than times.

## Roofline

Microseconds per tick of one draining match, from a profile at 1,500 Hz of the release build:

| Work | Unprotected | Protected, before | Floor |
|---|---|---|---|
| The game | 250 | 350 for both copies | 350 to 500 |
| `sendmmsg`, with loopback delivery | 420 | 630 | 500, with two peer messages |
| `recvmmsg` | 100 | 120 | 110 |
| User code of the shards | | 500 | About 80: encryption, digests, copies |
| The runtime, both copies | | 200 | About 40 |
| Sleeping and waking | 20 | 180 | About 100, for seven wake-ups |
| Heartbeats and staging | | 75 | Mostly fixed for each host |

The floor is about 1.7 times the unprotected cost. Nearly all the excess is code and data that are cold each time.

## Changes

| Change | Commit | Gain by itself |
|---|---|---|
| A 20 ms input window for a program that only collects inputs | 6c94d24, e036c80 | Process wake-ups per tick fell from 6.7 to 3.0. With the prefetches, the ratio of a waking game fell from 1.98 to 1.34 (one run each) |
| Session timers that a tick postpones; a lazy poll that every other read postpones | 6c94d24 | Draining game: context switches of shards fell from 7,960 to 6,640 a second. No CPU gain on the saturated machine: 1.76 and 1.67 cores against 1.70 and 1.56 |
| Prefetches over a batch of packets and over all sessions of a tick | 7f845b3 | Draining game: agents from 1.78, 1.76, 1.67 to 1.61, 1.52, 1.47 cores. Their user samples fell from 2,390 to 1,717 |
| Stream buffers shrink to 4 KiB; the kernel's scratch buffer grows on demand | 7f845b3 | Memory from 2.21 to 2.23 MiB to 1.81 to 1.90 |
| No notification for a step that only consumes inputs | e036c80 | Waking game: 2.0 notifications for 3.0 wake-ups of the processes per tick. Not timed alone |
| The request window needs output in 8 of 16 steps, not 3 of 8, and the poll interval follows it exactly | 6807b28 | Not timed alone; it is most of the agents' gain with pings below. One answer per 30 inputs had tripped the 0.5 ms window, and the shard then polled at 2 kHz for up to 2 s |
| The output of a tick is read when the backup acknowledges it; acknowledgements are logged with a tick | 8fa2e61, b7afb6d | Notifications per tick from 2.1 to 1.7, waits of the shards from 6.3 (waking game) to 5.7. No CPU gain above the noise |
| Prefetches in the bots | 037bbbb | 3 to 6% of the bots' CPU |

Before and after all of them, side by side, as ratios of three runs:

| Game | Before | After | After, alone on a quieter machine |
|---|---|---|---|
| `--io wake` | 1.98, 2.81, 2.54 | 1.77, 2.07, 2.06 | 1.15 |
| `--io wake --ping-rate 60` | 2.80, 2.30, 2.68 | 2.47, 1.91, 2.13 | |
| `--io drain` | 3.06, 3.26, 2.99 | 2.82, 2.99, 2.74 | 2.82; 2.71 with 2 shards; 2.64 with 1 |

The waking rows ran at a load above 110, where the unprotected game is starved and so batches its own inputs. That
lowers its cost from 2.2 cores to 1.2 to 1.5.

**The target is met for a waking game that answers nothing on receipt, and missed for one that does and for a
draining game.**

## The collecting window is a trade-off

A reply may be 5 ms late at p99, which forces 285 steps a second on a program that might reply. A program that has not
reacted to an input for a minute gets 20 ms instead, so at most one reply a minute is later than the target. A
server whose only replies are rarer than that has all of them late. Joins restore the short window for a second.

A server that reads one datagram per loop iteration would run its tick before it had read the inputs that share
the tick's step. Such a step therefore starts 0.2 ms before the timer, and the runtime skips the remaining sleep.

A window of 4 ms for replying programs would save an eighth of their steps. Replies were 3.6 ms late at p99 with 3 ms,
so it would leave a margin of 0.4 ms. The window is 3.5 ms.

## What failed

- The first collecting window never applied. An input step less than 0.25 ms before the timer also runs the tick,
  and its updates counted as answers.
- Bots that read each update with their next input, to load their state once per tick, saved under 1% (dc9ca2c,
  reverted). 70% of their time is in the kernel, mostly in `sendto`.
- Huge pages for the heap (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) showed no gain in one run: a ratio of 2.63.
- The first profile was of a build without LTO, and overstated the runtime by 60%.
- [session-cpu.md](session-cpu.md) found no gain from deeper prefetches. Those looked one session ahead; these cover
  a whole batch.

## What remains

The draining ratio is better on a busy machine (2.3 to 2.4) than on a quiet one (2.8), where each of the seven
wake-ups of a tick starts on an idle virtual core. Running a step on the core of its shard should remove most of
that. A futex always prefers an idle core; `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP` and affinity do not, but a heavy
tick would then delay the shard. Neither was built.

## A full host

With `bench failover --concentrate --matches 300`, half of each style, the agent with 150 primaries and 150 backups
used 3.4 cores on 8 shards and its processes 2.1: 27 protected matches per core. All agents used 8.9 cores, all processes
4.9 and the bots 8.7, which is 75 ms per match-second. The machine was shared and the bots were 40 ms late at the
median, so this run does not show full traffic, and the costs are lower bounds. Every promise held.

A second run gave 3.0 to 3.4 and 1.9 to 2.1 cores, with about 100 runnable threads on the machine. Each shard got
0.4 cores, full UDP receive buffers dropped 150,000 to 190,000 packets a second machine-wide, and an input took 6 s
at p99. Which sockets dropped them was not established. The capacity of one agent still needs a run on a quiet machine.

## Latency

In one 3 s run of `bench latency` after the changes, protected tick updates took 2.1 ms at p99 and replies 4.6 ms. The
medians were 0.64 and 2.5 ms above the unprotected game, whose own p99 was too noisy to subtract.

## On a quiet machine

`8a4e533` against `1d29771` ([tick-groups.md](tick-groups.md), and the prefetches in the runtime), alternating on an idle 32-core VM,
with `bench cpu --runs 1 --duration 5`:

| Measure | Before | After |
|---|---|---|
| Ratio, `--io drain` | 2.59, 2.47, 2.58 | 2.59, 2.41, 2.41 |
| Ratio, `--io wake --ping-rate 60` | 1.86, 1.82, 1.76 | 1.55, 1.58, 1.66 |
| MiB per replica, `--io drain` | 1.72, 1.65, 1.65 | 1.41, 1.41, 1.40 |

**Both ratios still miss T9.** The agents alone cost 1.7 times the unprotected draining game. A profile on the busy machine gave these
microseconds a tick, against 850 unprotected: `sendmmsg` 665, both games 400, user code of the shards 395, the runtime 270, scheduling 200,
staging 115, `recvmmsg` 100 and heartbeats 65. No item of ours is large enough to close the gap alone.

Two guesses were wrong:

- **Running a step on the core of its shard.** As an upper bound, each shard and all its processes were pinned to one core. Relative to
  the bots, the CPU time was 1.52 and 1.67 against 1.58 and 1.64 unpinned. That is no gain, so no policy was built. The test had one shard a
  host on 4 cores; it was not repeated with idle cores to spare.
- **Huge pages for the heap** gave 1.60 and 1.73 in the same runs.

In the same runs, `bench failover --concentrate --matches 300` carried its full traffic of 1.25 million packets a second. The agent with
150 primaries and 150 backups used 4.15 cores and its processes 2.04, against 4.36 and 2.28 before: **24 protected `full` matches per core.** No
socket dropped a packet in steady play. Drops of 1,100 to 3,400 a second appeared only in the sample in which that agent was stopped. In one run
of the old build the host of the VM withheld 102 s of CPU, and 20,000 to 59,000 packets a second were dropped, mostly at that agent's
sockets. So the drops in "A full host" were most likely shards without CPU. T7 was not measured at this load, where the whole
test keeps 25 of the 32 cores busy.
