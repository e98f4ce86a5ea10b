# The wake-ups and messages of a tick

## Problem

With quorum replication a draining `full` match cost 3.7 to 3.8 times the unprotected game, against a target of 2.8, and a `small` one 7.6 to 8.0 times, against 3.5. The agents were over 60% of both.

One tick took seven datagrams between hosts and about eleven advances of replicas. Each took about 15 µs in a flat profile, with hundreds of functions of a few
cache misses each. So the cost follows how often a replica is visited, and how many matches share a visit to the code.

## Method

Release builds ran side by side on 12 cores of a 32-core Intel VM at a load average of 70 to 120, as `bench soak --hosts 4 --shards 2`. The figures are µs per match and tick from `/proc/PID/task/*/schedstat`,
and datagrams from `/proc/net/snmp`. Two copies of one build differed by up to 8%. A build took 4 to 8 minutes, so the changes were timed in two sets, and each row is one run.

| 100 draining `small` matches | Shards | Their wake-ups | Match processes | Their wake-ups | Datagrams between hosts, with 0.4 heartbeats |
|---|---|---|---|---|---|
| Before | 301 | 5.7 | 155 | 4.1 | 5.6 |
| First set | 254 | 4.7 | 128 | 3.0 | 4.5 |
| Both sets | 150 | 1.7 | 113 | 2.5 | 2.2 |

With 24 draining `full` matches, the first set took the shards from 1,078 to 986 and the processes from 996 to 933. With 16 waking ones, both sets gained 2% and nothing.

## Changes

| Set | Change | Its own part, by count or in the profile of `small` |
|---|---|---|
| First | **A deferred follower.** A commit needs one lazy follower, so the other gets the log every 100 ms | 5.66 messages a tick instead of 7, counted by a test |
| First | **Longer batches** for a lazy follower of four members: up to 400 ms while one takes under 1 ms | 0.17 wake-ups of lazy processes a tick instead of 0.67, computed |
| First | **Omitted advances**: for the first of two acknowledgements, and for whichever of its result and its digest entry a backup gets first | Two advances a tick, computed |
| First | No read of the pipe for a notification, one notification for a batch, and no CPU clock on followers | 2.7 µs in the shards, and 7 µs in the processes |
| First | Deadlines in an array instead of a B-tree | 4 µs |
| First | The limits of the host reach the replicas only when they change. The check had loaded each of them three times every 50 ms | Up to 6 µs |
| First | Decoders for inputs, updates and their acknowledgements; integers without `memcpy` | 6 µs of `memcpy`; about 20 µs of decoding for `full` |
| First | The light primaries of a tick finish together, as backups did | Not visible before the next row |
| Second | **Small groups share a phase**, and a match follows a new backup only after 5 s | Most of the second set: shard wake-ups fell from 4.7 to 1.7 |
| Second | Each message is decoded once, and the state of all receivers of a datagram is loaded together | Not separable |

The first set gained half of what the counts predicted, because the tick groups hardly worked. A shard had three groups of four, one for each host of their backups. On a busy machine a backup is
2 ms late every few seconds, its role moves, and the match then spent 50 ticks on the way to another phase.

## Result

`71ef7c0c` against `536200a2`, three times in alternation on an idle VM of 32 AMD EPYC cores, with `bench cpu --hosts 4 --runs 1`. Both lack the [cheaper steps](step-cost.md) of the runtime.

| Load | Ratio before | After | Agents before, cores | After |
|---|---|---|---|---|
| `--profile small --matches 200 --io drain --duration 6` | 7.86, 7.58, 8.01 | 5.61, 5.41, 5.69 | 1.91, 1.99, 2.09 | 1.33, 1.22, 1.27 |
| `--matches 100 --io drain --duration 4` | 3.82, 3.71, 3.77 | 3.67, 3.37, 3.37 | 4.52, 4.33, 4.58 | 4.43, 4.09, 3.98 |
| `--matches 40 --io wake --duration 3` | 2.38, 2.38, 2.22 | 2.16, 2.18, 2.35 | 2.84, 2.64, 2.80 | 2.63, 2.59, 2.52 |

**All three miss their targets.** Memory per `full` replica rose from 1.02 to 1.09 MiB.

The following are single runs on six cores of the busy VM. T7 has not been measured on an idle one.

| Measure | Before | After |
|---|---|---|
| `cpu --profile skewed --matches 16 --shards 1 --io drain`: ratio; cores of the agents | 4.20; 0.36 | 4.23; 0.31. The four executions are 3.7 of it |
| `latency --profile small --matches 24 --shards 2`: ms added to ticks, p50 and p99 | 1.40, 5.5 | 1.48, 5.2 |
| `quorum follower-loss --loss 50` and `follower-stalls --stall 0.02` with 6 matches: further ms at p99, against the 5 of T8 | Not run | 1.3 and none |

## Costs elsewhere

- If the lazy follower that a commit waits for is slow, the commit is 2 ms and a round trip late, where it was not late at all. That follower is then the deferred one.
- After a takeover the deferred follower is needed at once, and lacks up to 100 ms or 16 KiB of log.
- A process that hangs on a lazy follower is noticed up to 300 ms later. With three members that froze a match for 1.3 s in the simulator, so their batches stay at 100 ms.
- An isolated member now usually lacks released steps, which made [a remainder of forced stops](verified-files.md#rs1) common. Its cause is fixed.
- The last match of a shared phase waits for up to 1 ms of the CPU time of the others. That was the bound before, but few groups reached it.

The new schedules also exposed three races that earlier seeds had missed. A primary without a quorum handed over to a member whose heartbeats had just overtaken its answers. The tolerance for a late
primary ran from the result of a damaged follower. A follower that spun before the binding entry got the 15 s of a voter.

## What failed

| Option | Result | Decision |
|---|---|---|
| Huge pages for the code of the agent, for its heap, and for both | Shards 397, 352 and 329 against 331, with 41, 10 and 52 MiB in huge pages | No gain. Probably the hypervisor maps small pages |
| Shards on cores of their own; each shard and its processes on one core | Shards 246 and 238 against 271; processes 131 against 145 | Not built: 10% for a policy that must know the other agents and the heavy matches of a machine |
| Followers keep raw outputs instead of streams | All replicas together spend an estimated 55 µs of 1,900 on filling streams | Not built; see [the earlier bound](cpu-with-spares.md) of 2% |
| No log-ahead for light steps | On paper it saves one shared datagram and no advance, and adds a step to the latency | Not built |
| Deferring by the identifier of the agent, so that matches agree | Not timed | Replaced by the order of the record, since players know the earlier follower |
| io_uring; polling; sockets in the match process | 279 µs against 234 for sends; 1 to 17%, without the polling itself; none | Rejected earlier |

## The floor

| µs a tick on the busy VM | `small` | Draining `full` |
|---|---|---|
| Unprotected | 48 | 490 |
| The games: four executions | 16 | 550 to 615 |
| The rest of the match processes | 97 | 330 |
| UDP in the kernel | 27 | 400 |
| Sleeping and waking in the shards | 21 | 45 |
| User code of the shards | 105 | 510 |

For `small`, the primary and the backup must each wake a cold process on every tick, at about 40 µs. With the lazy followers and the kernel's part of the shards that is 3.4 times the unprotected game, so 3.5 leaves the
agents almost no instruction. For `full`, the games and UDP are 2.0 times, and 2.8 needs the other 885 µs to shrink to 400. No function of the shards has more than 45 µs.

Ideas that remain:

- On a fleet the lazy followers of a group are on different hosts, so a light match still sends about 3.3 datagrams a tick. If placement gave such matches equal sets of hosts, it would be under 1.5.
- A waking match sends a preview for each input step, which a fleet rarely shares. A match of 1 MiB could omit them, and be copied after each pause of its primary instead.
- A `Replica` has 6.6 KiB and a `Link` 1.3 KiB, and each visit loads all of it. A quarter of the first is only for transfers and reports.
- Messages are variable-length integers, most of them random identifiers. Encoding and decoding them takes 9 µs of a `small` tick.
