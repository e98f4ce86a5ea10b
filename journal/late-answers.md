# Timeouts that made busy hosts busier

## Problem

On 40 VMs with 150 `small` primaries each, a host sent 6.7 packets a tick, and an input took 137 ms to its update. The same agents on a quiet network need about 5.5, with the update and the heartbeats.
The load was bistable: a late answer caused further datagrams and wake-ups, and those made other answers late. Five fixed times assumed a quiet host.

| Time | What followed when it passed |
|---|---|
| A verifier has 2 ms beyond the mean round trip | A lazy process woke, and both lazy followers got further messages. The round trip there was 7 ms at p50 and 19 ms at p90 |
| The first late answer costs the backup its role | The matches of a tick group ended with three different backups, and each then moved to another phase |
| A batch has 125 µs for each process | Each match sent its own datagrams, and each got its own answers |
| Each match repeats a message at its own deadline | One late datagram was repeated as a dozen |
| A peer is probed after 15 ms of silence | Probes and their answers queued behind the delayed heartbeat |

The bug fixes between `a2a7ad1b` and `303c32bb` were not the cause. Side by side, their shards took 164 and 165 µs for a `small` tick, and 1,320 and 1,315 µs for a `full` one. The processes were equal too.

## Method

The kernel had no `netem`, so [`jitter.c`](probes/jitter.c) holds the datagrams of each agent for a log-normal time, as a tunnel that waits for a core does. With a median of 1.5 ms it raised the shards of 16 local hosts
from 207 to 253 µs a tick, and the wake-ups of processes from 2.4 to 3.2.

One development build had a switch for each change. Its variants ran side by side as `bench soak --profile small --players 1 --io drain --shards 2`, on a 32-core Intel VM with a load average of 100 to 175.
Two copies of one build differed by about 1%. Figures are for one match and tick, from `/proc/PID/task/*/schedstat` and `/proc/net/snmp`. Datagrams include the two of the player, and heartbeats. Each row is one run.

## Figures

| 8 hosts, 120 matches, 1.5 ms | Datagrams | Shards: µs, wake-ups | Processes: µs, wake-ups | Input to update in ms: p50, p99 |
|---|---|---|---|---|
| The verifier has 2 ms | 9.18 | 381, 5.26 | 160, 3.06 | 27.3, 54.2 |
| Or two mean deviations, if that is more | 8.28 | 343, 4.71 | 154, 2.84 | 28.7, 54.3 |
| **Or four** | 7.50 | 307, 4.09 | 146, 2.65 | 28.4, 56.0 |

| 4 hosts, 200 matches, 2.5 ms | Datagrams | Shards: µs, wake-ups | Input to update |
|---|---|---|---|
| **All changes** | 3.47 | 151, 1.35 | 33.7, 70.0 |
| The backup loses its role at once | 3.78 | 159, 1.50 | 33.4, 71.4 |
| Batches ignore the queueing delay | 3.66 | 159, 1.46 | 32.6, 69.3 |
| Deadlines are not shared, probes begin early, and the deferred follower follows every change of a round trip | 3.63 | 152, 1.35 | 33.8, 69.9 |

| 13 hosts, 480 matches | Datagrams | Shards: µs, wake-ups | Processes: µs, wake-ups | Input to update |
|---|---|---|---|---|
| No change; 2 ms | 7.90 | 227, 3.82 | 108, 3.04 | 32.1, 61.0 |
| **All, with [follower sets](follower-sets.md)** | 5.25 | 157, 2.20 | 95, 2.51 | 31.4, 60.9 |
| Only the four deviations; 1.5 ms | 6.34 | 223, 2.84 | 128, 2.58 | 31.8, 77.9 |
| With follower sets | 5.95 | 192, 2.79 | 108, 2.61 | 30.7, 68.9 |

## Costs

- The timeout of a verifier is the least among all paths, so one slow follower does not extend it. Where all paths have jitter, the first tick after the death of a backup waits longer for another verifier.
- The backup of a tick group keeps its role until it is late for 8 of 32 releases. Each of those is about 2 ms late on a quiet network. Other matches still change it at once.
  The role returns to the second member of the record at once in a new group, and 10 s after such a loss. A start or a takeover would otherwise leave the matches of one set with three backups.
- While most processes of a batch are late, its timeout doubles, up to 8 ms more. A slow minority never extends it. On such a host the early members wait for the last.
- Probes begin later only on a path that has lost nothing for a second, at 30% of the timeout that its delays have raised.

## Not built

| Option | Reason |
|---|---|
| The timeout of a verifier follows the whole commit, with its process | A backup that lacks CPU would raise its own timeout |
| Hold each datagram for 1 ms to fill it | It adds 2 ms to each commit, and batches that end early are further apart than that |
| No log-ahead for tick groups | It saves one of 5.7 messages, but needs a preview instead, and the backup then runs after the primary |
| Longer intervals between heartbeats on noisy paths | The interval is part of each gap, and the timeout is already at its bound there |

## Other loads

Release builds of `303c32bb` and of all these changes, with [larger phases](tick-phases-on-slow-networks.md) and unrelated work on takeovers, ran side by side on four hosts without added jitter. Each row is one run on the busy VM.

| Measure | Before | After |
|---|---|---|
| 200 `small` matches: µs of shards and of processes; datagrams | 214, 118; 4.61 | 165, 108; 3.71 |
| 30 `full` matches: µs of shards and of processes | 1,375, 982 | 1,359, 976 |
| 12 `skewed` matches, likewise | 961, 6,879 | 966, 6,879 |
| T7 for 40 `small` matches: ms added to ticks, p50 and p99 | 1.34, 2.67 | 1.61, 3.56 |
| T8 for them, `follower-stalls`: further ms at p99, against the limit of 5 | None | 2.15 |

In another run of T7 the machine stalled, and the p99 was 57 and 172 ms. T7 and T8 were not measured for `full` and `skewed`, which join no tick group.

**T9 has not moved on an otherwise idle machine,** where answers were rarely late before. `small` had ratios of 6.83, 6.29 and 5.81, and then 6.10, 5.91 and 6.43, in alternating runs without LTO on a VM that lost up to 180 s of CPU in a run.
A tick still wakes 2.4 processes at about 40 µs each, and visits replicas six times in a flat profile, where no function of the agent has over 4%. [The floor](shard-wake-ups.md#the-floor) stands.
