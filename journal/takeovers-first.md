# Takeovers go first

## Problem

On busy VMs, the stage from the stored claim to the first commit was the largest part of a takeover: 114 ms at the median and 523 at p99 [on 400 hosts](where-the-time-goes.md), and 144 and 451 on 40.
It has two round trips, which took 7 to 10 ms each. On the 40 hosts, 2,970 takeovers in 205 s also had no fault, and each was a freeze of the same length.

## The chain

C is the claimant, and F the slower of the two other followers. A **hop** is a thread that must get a core.

| Stage | Hops in sequence | Exchanges | Before | Now |
|---|---|---|---|---|
| Verdict | Heartbeat thread, shard of C, twice | A poll, within the silence | Each change of health advanced all replicas of the shard | Only those that watch that host, and its followers first |
| Claim | Worker, etcd, worker | Two round trips and an fsync | | Workers have short time slices |
| Seal | Shards of C, F, C | One | With both followers, for up to 40 ms | With the faster one |
| Overdue tick | Process and shard of C. The verifier runs it meanwhile | | | |
| Commit | Shard and process of the verifier, shards of F and C | One, and another if the first lease of 30 ms had expired | | The first lease is four times the seal |

So eight or nine hops follow the claim. Before, each hop on a shard waited for the rest of a turn and then for the queue of the next one, and each process queued behind dozens that the shard had just woken.

## Changes

- **Order.** A replica is urgent from its suspicion until the first output, for 900 ms at most. Urgent replicas have a queue of their own and their own flush.
  While a shard has one, it returns to its sockets after each flush of the others, once those have had as much time as the urgent ones.
- **Time slices.** The process of an urgent replica leaves `SCHED_BATCH` and gets a slice of 100 µs, which gives it the earliest deadline of its run queue. Its shard gets that slice too. A lower nice value would need a privilege.
- **Polls have the end of the log.** A backup that has a seal quorum waited for the other follower only so as not to drop its records. If the poll shows that it has none to add, the log follows the seal at once.
  The model already lets a claimant adopt with any seal quorum, so no rule changed.
- **A verdict needs a silence of nearly the lease,** up to twice the failure timeout. Half of the bursts of false takeovers came after only 20 to 60 ms without an append, although a real failure took 104 ms to detect.
  I infer that the heartbeat thread stalled while the shards ran, and a primary had 20 ms to refute that where its commits took 50 to 100. The lease follows that response time, and no successor can send before it ends.
  A quiet match has a lease of 30 ms, and keeps its 20.

## Results

**On 40 VMs of 4 cores with 6,000 matches,** one run of three rack losses for each build. The third has all of the above, the smaller flushes that were dropped later, and the faster copies of small matches.

| ms | `303c32bb` | With fewer datagrams | And takeovers first |
|---|---|---|---|
| Claim to first commit: p50; p99 of the racks | 180; 760 to 1,385 | 145; 400 to 711 | **55; 157 to 253** |
| Freeze at the players, p50 of each rack | 451, 367, 360 | 330, 287, 329 | **214, 219, 270** |
| The same, p99 | 1,097, 1,802, 1,007 | 884, 633, 702 | 344, 528, 958 |
| Takeovers without a fault | 1,821 | 1,881 | 1,040 |
| Takeovers by the trigger `primary_silent` | 43 | 40 | **239** |

The last row is on the hosts with the most stolen time. They may have kept primaries that a false verdict would have moved earlier, or the smaller flushes may have overloaded them. One run cannot tell.

**Each change by itself.** `bench failover --hosts 8 --shards 1 --arbiter etcd --profile small --players 1 --io drain --pause 0.6` ran a debug build. Each agent and its processes were pinned to one core, of which another process took a quarter.
Switches changed the variant after each failure, so each cell has about 500 takeovers of five or six failures, from one run. The machine had a load average of 90 to 130, so **only the medians repeat.**
The cells are the p50, p90 and p99 from the claim to the first output, in ms.

| Variant | 300 matches | 520 | 520 | 520 | 680 |
|---|---|---|---|---|---|
| None | 9, 30, 35 | 41, 89, 131 | | 34, 49, 61 | 57, 110, 127 |
| Order, with the watchers | 7, 10, 14 | 34, 64, 93 | | | |
| Slices of processes | 8, 20, 24 | 38, 77, 99 | | | |
| Both | 8, 25, 31 | 26, 45, 78 | 27, 51, 91 | | |
| Both, and slices of the shard | | | 22, 35, 46 | | |
| Both, and flushes of a quarter of the size | | | 25, 35, 64 | | |
| Both, and the changes of the protocol | | | 25, 44, 86 | | |
| **All but the smaller flushes** | | | | 24, 33, 39 | 33, 54, 64 |
| All | | | | 23, 71, 80 | 26, 48, 135 |

Short slices of the workers took the median claim from 14 to 11 ms in one run, and from 11 to 13 in another, so their gain is not shown.
The other matches pay a little: with 680 matches their longest gap around a failure was 75 ms at the median before, and 79 after.

Loopback has no delay, so the changes of the protocol were timed with `understudy-sim fleet --host-count 10 --matches-per-host 30 --profile small --failure host`. Each cell is the median freeze of three seeds.

| `--latency-microseconds` | Neither | The log follows the seal | The first lease | Both |
|---|---|---|---|---|
| 5,000 | 82, 85, 92 | 79, 80, 90 | 82, 85, 92 | 79, 80, 90 |
| 18,000 | 472, 451, 473 | 456, 443, 459 | 453, 437, 456 | 450, 434, 452 |

From 14,000 on, that simulation detects a failure only by the silence of 300 ms. Its delays reorder the heartbeats, which I suspect the detector counts as loss.

## What failed, and what was not built

| Option | Result |
|---|---|
| The end of the log from a poll as an ordinary base of the log stream | The old primary can append after that poll. The base then preceded the released entry of the follower, which refused it for ever; the test of false verdicts found that. A presumed base now counts only if it is still the end of the log |
| Smaller flushes while a replica is urgent (`5f19c96a`) | They split the tick groups. The other matches' gap rose from 79 to 94 ms with 680 matches |
| The backup claims on the verdicts of both other followers, without its own | With stalls of 22 ms each second, six simulated losses had a median freeze of 136 to 144 ms with it and 129 to 148 without. It can only add false takeovers. Not committed |
| A shorter timeout under noise | Healthy VMs were silent for 40 ms 12 times a minute, for 80 ms 0.9 times, and for 160 ms 0.05 times. The 100 ms to which the timeout adapts is their floor |
| The overdue tick during the claim or the seal | The verifier gets that record only after the seal, and its hops run beside those of the claimant. It would save one hop, and lose the process of a claimant whose verdict was false. Not built |
| Followers that stop for the claimant during its claim | It saves the seal. But a claimant that fails then freezes a healthy match during an outage of the arbiter. Not built |
| The first append with the seal, before any reply | A follower whose log is no longer forms a seal quorum with the claimant, so it could be safe. The claimant must then be able to withdraw its start entry, which needs a new model. It saves the faster round trip and two hops. Not built |
| One claim after two deaths | A claim that drops members fails the model (`RemovePrimaryInTakeover`), so the record would need both sets. A rack takes one member of a match at most. Not built |

## What stands in the way

The median of 220 ms on those VMs is half a tick, 100 ms of silence, 40 of claim and 55 after it. Only the last two can shrink, to about 25 and 20.

**The p99 now belongs to matches that also have a member on a starved host.** With one member dead, each commit needs all three others, and a slow one is removed only after 300 ms of silence and a claim.
The twelve longest freezes that the agents reported after each of the last two racks all came with the removal or the takeover of a further member. Without any fault, the longest gap of a match in 25 s had a p99 of 805 ms there.
