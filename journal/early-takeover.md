# A takeover after 20 ms

## Problem

The target is a p99 of 70 ms for matches that lose their primary. With quorum replication the longest freeze was 100 to 106 ms, against 85 to 89 ms in `fea19856`.
`failover --hosts 4 --matches 20 --failures 5 --match-age 2` is the benchmark unless another is named.

**The regression.** I expected a timeout that had grown, and found none in the reports of one run, which I listed by match:

| Finding | Cost |
|---|---|
| A claim waited for those of all backups of its host that suspected a primary. One that was 6 to 10 ms late made the others wait out the bound of 4 ms and the timer's resolution. That hit 17 of 43 takeovers | 5 ms |
| The seal is a round trip that the release made before its verdict, and the first commit needs two followers | 2 to 7 ms |
| Detection was 20 ms longer only in the reports, probably since they count from the last append and no longer from the last preview | None |

Why the fifth failure was the worst is not established. Nothing rebalances the primaries that fast, so later failures hit more of them, which makes a late backup and an unlucky phase likelier.

## The floor

| Stage | Floor | Before | Now |
|---|---|---|---|
| From the last update to the failure | 0 to 33 ms | The same | The same |
| Silence | The longest stall that is to be tolerated, and one heartbeat | 50 ms, and up to 5 ms until the last heartbeat was read | 20 ms |
| Poll, and catch-up of lazy followers | A round trip; a batch | From 30 ms | From 12 ms, hidden by the silence |
| Claim | A round trip and a commit: 1 ms built in, 5 ms or more with etcd | Up to 5 ms more | Up to 2 ms more |
| Seal | A round trip | | |
| Overdue tick and its commit | A step and a round trip | | |
| Lease | None, if it ends by then | 40 ms | 30 ms |

So the worst case is 53 ms, a claim, two round trips and a step. **The p99 of 70 ms leaves 17 ms for those.**

## What makes 20 ms safe to act on

A shorter `failure_timeout` would also have shortened the verdicts that cancel transfers, close links, remove members and steer placement. So the failure stays at 50 ms, and the detector
has a second, weaker result that only a takeover uses. No safety rule changed, so the models did not: any member may claim at any time, and a lease may have any length.

One stalled thread is the common noise, so the verdict needs evidence from a second one. I built the first two of these:

| Evidence | Result |
|---|---|
| The tick is late: the primary predicts its next output, its lease ends 5 ms after that, and the backup claims then | Longest freezes of 74 to 80 ms. A tick that ran in a step for inputs doubled the predicted interval, which a median fixed. Then 65 to 78 ms: **a primary that dies between a commit's append and its release** has sent its last update a tick earlier than its followers think, and 33 + 38 ms is too long. Not committed |
| **The backup polls the primary** from 12 ms on, and the lease is a constant 30 ms | 65 and 69 ms, alternating with 93 ms of the release on a loaded machine. It costs nothing in play, needs no prediction, and serves programs without a tick |
| A notice of each release | One more datagram a tick |
| Any datagram of the host counts as a heartbeat | It is weak for a pair with few matches, and shards would have to share a table |

| Further change | Gain by itself |
|---|---|
| Only the backup claims early | Not measured. A lazy follower lacks the previews, and players may not know its address |
| Only with four members | With three, a pause of 35 ms cost a takeover, a removal and an addition |
| Only with a player | An idle match gains nothing, and causes no claim |
| Heartbeats every 5 ms between hosts that share a match | The tolerated stall is 15 ms instead of 10 (computed). It doubles their packets, so it ends when the cell is noisy |
| The kernel's arrival time of a heartbeat | Up to 5 ms, and 2.5 ms on average (computed). The thread polls its socket |
| A time slice of 100 µs for the heartbeat thread | Of 31,000 wake-ups on a busy machine, 10 were 2 ms late instead of 52. `SCHED_FIFO` had 5, and needs a privilege |
| A claim waits only for backups that have a verdict, and for 2 ms | The first row of the regression |
| One pause counts as one late round trip | The answers to the requests that queued in a pause of 4 s had raised the estimate so far that the return of that follower froze its match for 300 ms in the simulator. Leases follow the same estimate |

## False verdicts

The timeout of a pair is twice its longest recent gap, as for a failure. The first stall of a quiet host is unprotected, so no host gets less than the median of the observer's partners.

In the simulator, 160 pauses of 22 to 40 ms caused 160 takeovers. No gap exceeded 70 ms, and four former primaries needed their changed pages.

| `understudy-sim fleet --host-count 10 --link-mebibytes 1192 --warm-up-seconds 60 --loss-count 0`, 1,500 matches | Takeovers before, now | Heartbeats a second and host |
|---|---|---|
| `--stall-interval-seconds 8` | 1,264, 971 | 904, 1,317 |
| `--stall-interval-seconds 60` | 150, 0 | 900, 1,800 |

These are single runs with different stalls, so they show no gain, only that there is no storm.

| On an overloaded machine, `steady --cpu 0 --matches 12 --players 8 --input-rate 250 --memory 4` for 10 minutes, both at once | Before | Now |
|---|---|---|
| Reconfigurations without a fault | 3 | 3 |
| Longest gap of each match: median and maximum, ms | 143, 202 | 138, 295 |
| Input to update: p99 and p99.9, ms | 47, 80 | 49, 80 |

`steady --matches 40` at 70% CPU had none in 150 s, on a VM whose CPUs waited 257 s for their host.

## Results

Release builds on a VM of 32 cores with no other work. The freeze after the loss of a primary, in ms:

| `failover` | Failures | p50 | p99 | Maximum |
|---|---|---|---|---|
| 20 matches on 4 hosts, three runs | 5 | 42, 40, 41 | 64, 65, 64 | The same |
| 12 `skewed`; 8 `large`; 4 `heavy` | 5 | 42; 41; 55 | 64; 61; 98 | The same |
| `--concentrate --matches 100 --arbiter etcd`; the CPUs waited 16 s for their host | 2 | 58 | **75** | 87 |
| `--concentrate --matches 300 --players 8 --input-rate 250 --arbiter etcd`; they waited 116 s | 1 | 109 | **142** | 144 |

The last run also had 34 reconfigurations without a fault, and did not report all copies back. The first variant ran that load on a quiet VM, where the agents reported 66 ms at the median and 90 ms at most:
10 to 24 ms for the claim, and 4 to 22 ms after it. So the target is missed where etcd and all hosts share one machine with that burst. [takeover-burst.md](takeover-burst.md) continues from here.

## What failed, and what is left

- **Short time slices for the shards and the runtime's workers** cut the median after the verdict from 4.8 to 3.8 ms in two alternating runs, and did not move the tail.
- **The overdue tick during the claim** is not built. It saves one step, which is 0.1 ms for `full`, and forks the log of a claimant whose verdict was false.
- **The claim is what remains.** The record could name the successor in advance, so that it seals at once and writes afterwards. That takes the arbiter out of the freeze, also for a rack.
  But every change of the members would first have to revoke that right at a quorum, so it needs a new model.
- A match with two or three members still waits for the failure timeout.

## Beside it

A copy now reports its memory digests as soon as the scan ends, so a simulated match has four members within 130 ms of its first record, where it needed 170 ms or more.
An earlier attempt had broken P6 in one test: the step counted as one that players wait for, so a copy that was far from it counted as stalled and was made again.
