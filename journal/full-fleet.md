# The full fleet with faster takeovers

[A later run](full-fleet-rerun.md) has the current figures. It follows the analysis of these gaps in [OL1](bugs/OL1-late-members.md), [OL2](bugs/OL2-hand-overs-flood-one-host.md) and [the restore](restore-at-scale.md), which corrects some guesses below.

## The questions

1. **On 40 hosts:** what does a host with 150 primaries spend its CPU on, and which stage of a takeover waits for what, now that the default `system_paths` apply? One machine cannot say, since its agents share their cores and have no network between them. One cell of 40 hosts is the smallest fleet in which a host has as many partners as at full size.
2. **On 400 hosts:** do the changes since [the first table](where-the-time-goes.md) keep P5 with 60,000 matches, how far is the p99 from its floor, and does a restore of etcd end? Only that size has 3,000 claims at once, and the recovery of 60,000 records.
3. **On 16 hosts:** which priorities of heartbeats, shards and match processes shorten the gaps and avoid takeovers without a fault on a busy host? The waits for a core depend on the hypervisor and the network threads of a VM, which local agents lack.

## The large run

"After" is the release build of `1b24ac6d`, and "before" that of `303c32bb`. They ran in that order on the same 476 AMD EPYC VMs: 400 hosts of 4 cores in 20 racks and 3 zones, four clusters of etcd 3.4.23 with members of 6 cores, and 64 load machines.
The load was 58,976 `small` matches of one player with `--io drain`, 1,024 `skewed` ones, and 33 further starts and ends a second. The cluster cost 700 core-hours, so **each figure is from one run.**

"After" had the default `system_paths`, and the steps `quiet host rack leader pauses second-rack zone quiet restore`. "Before" had narrow paths and `quiet rack leader`, to save time.
**The matches are not the brief's:** these VMs cannot carry 64 players a match, and all traffic passes through a tunnel on the VM's own cores. The control had a p99 of 136 ms.
In the run "before", the hypervisor stole 20 to 30% from the etcd leaders, against 2 to 9% in the run "after". So **most of the gain in the claim of the first rack is not the code's.**

Three load machines lost their own probes for tens of seconds. The gaps in the tables omit their matches; the checks of the promises include them.

## The table

The loss of a rack, in ms from the failure. "Hosts" is when half, 90% and the last of the hosts that took over had finished a phase. "Match" is the length of the phase, at p50 and p99.

| Phase | Floor: ends at | Before: hosts | Match | After: hosts | Match |
|---|---|---|---|---|---|
| Detection | 160 | 120, 380, 506 | 89, 405 | 94, 127, 309 | 74, 135 |
| Claim | 165 | 489, 660, 760 | 351, 562 | 217, 332, 414 | 90, 268 |
| Seal and catch-up, until the first commit | 173 | 709, 1,062, 1,599 | 111, 623 | 319, 443, 1,666 | 49, 504 |
| Players' switch | 173 | 709, 1,214, not known | 7, 510 | 351, 495, 1,666 | 7, 134 |
| **Gap at the players** | **206** | | **581, 1,164** | | **250, 859** |
| All members back, in s | 7 | 12, 24, over 40 | | 9, 12, 24 | |
| Start of all matches, in s; by load machine | 10 | 74, 79, 92 | 1.0, 10.6 | 74, 80, 85 | 1.1, 11.0 |

| Gap of a takeover: p50, p99, maximum | Before | After | Why the last tenth of the hosts was last, after |
|---|---|---|---|
| No fault: the longest gap of any match in 25 s | 167, 633, 2,255 | 144, 419, 3,273 | |
| A host, which had only 32 primaries left | | 174, 252, 252 | |
| A rack | 581, 1,164, 1,658 | 250, 859, 1,668 | More work: 18 takeovers against 11, a claim of 216 ms against 121, and a seal of 396 against 83 |
| A rack, and the leader of a shard with matches | 451, 1,162, 1,978 | 193, 498, 1,025 | More work: 18 against 11. A seal of 255 against 95, and a players' switch of 159 against 14. The election did not show |
| A rack, while a host pauses for 2 s every 2 s | | 195, 506, 999 | A seal of 299 against 92, with 14 takeovers against 10 |
| A second rack 15 s later | | 222, 541, 876 | |
| A zone: 19,345 takeovers | | 561, 1,511, 2,546 | Detection of 1,277 against 123. That fits matches whose other survivor was on the paused host |

**The floor** is one tick of 33 ms, the shortest silence that a healthy host never shows, one write to etcd and two round trips. In 2,270 host-minutes, a datagram every 5 ms between neighbours showed 7,784 silences of 40 ms, 403 of 80 ms and 10 of 160 ms or more.
The longest had 308 ms; I count 160. A round trip took 3.9 ms at the median and 29 ms at p99. A write is two round trips of 2.2 ms and an fsync of 0.6 ms. The floors of copies and starts are those of [the first table](where-the-time-goes.md#the-table).

So **the p99 of a rack is 2.4 to 4.2 times the floor, and was 5.6 times. The aim of twice is missed, and so is T4.** The agents do not wait for that silence: they claim after 20 to 100 ms, and pay with takeovers without a fault.
Against a floor with their 20 ms, which is 66 ms, the p99 is 7.5 to 13 times.

**What the machines did until 90% of the hosts had finished the takeovers of the first rack,** in percent of their cores:

| | Hosts, before | Hosts, after | Hosts after, during the copies | etcd leaders, after |
|---|---|---|---|---|
| Computing: shards | 20 | 18 | 17 | |
| Computing: the rest of the agent, or etcd | 4 | 5 | 5 | 32 |
| Computing: match processes and kernel threads | 23 | 22 | 23 | 2 |
| Sending: the tunnel | 27 | 26 | 26 | 16 |
| On disk | 0.1 | 0.1 | 0.1 | 1 |
| Stolen | 8 | 6 | 7 | 8 |
| Idle | 18 | 23 | 22 | 40 |
| Threads that wait for a core: the two shards, or etcd | 1.01 | 0.98 | 1.00 | 1.54 |
| Packets a second; without a fault | 31,600; 30,300 | 20,500; 17,700 | 18,000 | 17,200; 13,100 |

## The promises

**After: P1 to P4 held in 5,678 match-hours, nothing drifted, and no match was lost.** The last listing had all matches with four members. The first large run had 838 gaps of over 3 s at the zone's loss, and this one had one.

**P5 still broke:** outside the three load machines, 107 gaps exceeded 3 s.

| Gaps | When | What is known |
|---|---|---|
| 102, up to 9.2 s | From 5 s before the restore of etcd to 5 s after it | etcd was away for 2 to 4 s, while hosts kept pausing. Two that I traced were hand-overs for slowness to one host, which had claimed before the restore, and committed only 3.5 to 4 s after etcd was back. That host had not paused. Not reproduced |
| 2 of 4.0 s | During the pauses, 56 s after the zone's loss | A successor made no commit for 3.4 s, across two successive pauses of other hosts. I did not check whether those were its followers, which would excuse it |
| 1 of 3.4 s | 15 s after the zone's loss | It ended with the removal of a follower |
| 2 of 3.1 and 3.3 s | Before any fault | Each ended with a takeover. Not analysed |

The last five [were traced later](bugs/OL1-late-members.md), and so were [the uneven primaries](bugs/OL1-hosts-fill-with-second-spares.md).

The merged report counts 7 matches that "never resumed". All 12 matches with an open gap were on one load machine, whose network failed before the first fault, and the two that I read had been disconnected for inputs that did not arrive.

**The restore** rolled all four shards back by 15 s. The first listing succeeded after 45 s, with every running match; shard 0 timed out often meanwhile. It also had 337 ended matches, which I did not compare with the removals. The build predates the fix of [CF3](bugs/CF3-large-page-of-shard-0.md), which changes that scan.

**Before:** the checker flagged P4 seven times, in three `skewed` matches: an earlier epoch delivered for 1.0 to 1.3 s after its successor. All were on the load machine whose probes timed out throughout, so I infer queued packets. No fork, gap or stale epoch showed. 18 other gaps exceeded 3 s, 13 to 15 s after the rack's loss.

## What each change gains

These ran on 40 hosts with 6,000 matches and narrow paths, on the same VMs, once each with three racks. The second and third were early versions of what was merged.

| Build | Packets a second | Seal: p50 of each rack | Gap: p99 of each rack | Takeovers without a fault | No fault: p50 of the longest gap |
|---|---|---|---|---|---|
| `303c32bb` | 30,400 | 211, 165, 167 | 1,097, 1,802, 1,007 | 1,821 | 195 |
| With [equal followers](follower-sets.md) and timeouts that follow the jitter | 23,700 | 152, 126, 150 | 884, 633, 702 | 1,881 | 198 |
| Also with [takeovers first](takeovers-first.md) and [small copies](small-copies.md) | 23,500 | 50, 53, 81 | 344, 528, 958 | 1,040 | 203 |

[Larger tick phases](tick-phases-on-slow-networks.md) ran only in the large run, so I infer that they are the step from 23,500 to 17,700 packets. [Fewer probes](arbiter-requests.md) took a shard's reads from 6,200 to 5,200 a second there, less than the predicted half.
With the default `system_paths`, `303c32bb` needed 178 s to start 150 matches a host on 40 hosts. The later build needed 85 s on 400, as the earlier one did with narrow paths.

## What failed

**Priorities.** Each variant ran three times for 10 s, on 16 or 10 hosts with 150 primaries each. The figure is the median of the longest gap in 5 s.

| Variant | 16 hosts | 10 hosts |
|---|---|---|
| Unchanged | 130, 118, 120 | 47, 52, 54 |
| Match processes at nice 0; 12; 19; `SCHED_IDLE` | 109 to 115; 113 to 123; 131 to 135; 121 to 141 | |
| Shards with short slices; at nice -10 with heartbeats at `SCHED_FIFO` | 116 to 121; 115 to 123 | |
| Heartbeats at `SCHED_FIFO` | 123, 110, 114 | |
| Shards on two cores and processes on the others; on one and three | | 53 to 65; 56 to 58 |
| Shards at `SCHED_FIFO` | | **194, 232, 195** |

I had expected weights to end the waits of shards, which are as long as their runs. No weight changed them. A trace showed shards waiting behind the processes that they had just woken, and behind the tunnel. I infer that a thread that has just run is not eligible under EEVDF, whatever its weight.
Shards that never wait doubled their CPU and their packets, since their batches then missed fixed deadlines. That led to the timeouts that follow the jitter.
Real-time heartbeats had no burst of false takeovers in 6 rounds, against 5 in the other 18. That is weak evidence and needs a privilege, so it is not built.

**The number of shards.** On another set of 40 VMs, one, two and three shards gave a p99 of 522 and 580, 266 and 334, and 258 and 232 ms for two racks. The default of two stays, since the third ran with less stolen CPU.
Half the load gave 260 and 261 ms, with more stolen CPU. So the noise of the VMs decides as much as their load.

## What stands in the way

| Obstacle | Measurement | Next step |
|---|---|---|
| Gaps without any fault | Their p99 in 25 s is 419 ms, already twice the floor. 42% fewer packets lowered the tunnel's CPU only from 28 to 25%. A host with one idle core and no stolen time still had 107 ms at the median | Hosts with a network card. These VMs cannot show T4 |
| Takeovers without a fault | **No gain:** 4,918 before and 4,993 after in the first 29 s. They come in bursts from one host, and after 290 s the hosts had 0 to 519 primaries | Refill by a change of roles, sooner. Fewer verdicts need a timeout above the 100 ms that players then wait |
| The seal of the last hosts | 255 to 396 ms against 90, on hosts with 18 takeovers against 11. Equal followers concentrate them, and so does the imbalance | Spread the backups within a set; run the overdue tick during the claim |
| The claim | 37 to 90 ms at the median against 5. A shard serves 5,200 reads a second without a fault, and its leader waits for a core | Find the reads beyond the probes |
| The restore | 45 s against the 10 s of the rule, and the 102 long gaps | Reproduce a hand-over across a restore on one machine |
| Starts | p99 11 s | A start whose match fails over waits for a timeout (ST16) |
