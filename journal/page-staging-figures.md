# Figures of page staging

This is the performance page as it stood when a failover still sent changed pages, with a failure timeout of 100 ms and the targets of that
design. It holds the only runs with 400 and 900 hosts, and the only soak.

Every figure is measured at the players, with silent failures and the history checker on. Commands are arguments of
`understudy bench`; [benchmarks](../docs/benchmarks.md) has the method and the profiles. The **freeze** is the longest gap between
consecutive updates at any player of a match. Unless a figure names another commit or machine, it is from `ab71c95` on an
otherwise idle 32-core AMD EPYC VM with Linux 6.18 or 7.3, which also ran all hosts and bots, with `net.core.rmem_max` and
`wmem_max` at 8 MiB. The baseline is the commit `73f94d5`. A range spans the best and the worst run.

## Targets

| | Measure | Target | Status |
|---|---|---|---|
| T1 | Violations of the promises; drift | 0; 0 in 500 match-hours | Met in the [fault campaigns and the soak](#faults). **P5 is broken** when [one link must carry 125 repairs](#restaging-after-a-rack-failure), and on hosts without idle CPU |
| T2 | Freeze when a host with 150 primaries and 150 backups dies, `full` | p99 300 ms, maximum 500 ms | Met on one machine by 3 to 12 ms, and **missed** on a more contended one. **Missed** by a factor of two on separate machines |
| T3 | Freeze of `large` and `skewed` | p99 500 ms | Met on one machine and in the soak. **Missed** on links of 45 MiB/s |
| T4 | Freeze when a rack dies, also with the etcd leader | p99 1 s, maximum 3 s | With 60,000 `small` matches the maximum is met and **p99 is missed**. Met with 9,900 on 900 hosts |
| T5 | Freeze of unaffected matches, and during a drain | p99 100 ms | Met for unaffected matches on one machine and in the soak. A drain at full traffic meets it on a quiet VM and **misses** it on a noisier one. **Missed** in the fleets and in a rolling restart, at earlier commits |
| T6 | Time until every match has a spare again | 30 s after a host, 120 s after a rack | Met, after a rack [on one machine](#restaging-after-a-rack-failure) |
| T7 | Added latency, p99 | 2 ms for ticks, 5 ms for replies | Met in most runs of normal play. **Missed** by up to 0.9 ms in [some runs](#latency), and for rare replies |
| T8 | A replication stall of 5 or 50 ms | No late tick; output late by the stall at most | Met at `fc7c93d`. In 4 of 13 runs at `ab71c95`, output was **up to 2.9 ms** later than that |
| T9 | CPU over the unprotected binary | 1.5 times a waking game, 2.2 times a draining one | Met for a waking game that never replies on receipt. At the limit for 150 draining matches. Otherwise **missed** |
| T10 | Reconfigurations without a fault, 10 minutes at 70% CPU | 0 | Met: `steady`, on 8 cores |
| T11 | Own memory per replica | 2 MiB, flat over an hour | Met within the 0.1 MiB a replica that the report allows. The oldest agent of the [soak](#soak) still grew slowly |

## Freeze

The floor is the failure timeout of 100 ms, one claim and part of a tick: about 120 ms. To that a link adds the changed
bytes of all matches that a survivor seeds, divided by its rate, less the 40 ms that overlap detection. A `full` match
seeds 2.1 MiB, which takes 18 ms at 1 Gbit/s.

Each row is one run, of five failures unless its command sets the number. All promises held, with no drift and no
reconfiguration without a fault.

| Failure | Command | Matches affected | p50, p99, maximum in ms | Unaffected, p99 | Staged again |
|---|---|---|---|---|---|
| Host with 150 primaries and 150 backups, `full` (T2) | `failover --concentrate --matches 300` | 1,500 | 222, 297, 339 | | 7.4 s |
| | | 1,500 | 228, 288, 306 | | 8.2 s |
| | | 1,500 | 224, 295, 348 | | 7.9 s |
| Host with 50 and 50, beside 100 other matches | `failover --concentrate --matches 100 --bystanders 100 --failures 1 --match-age 15` | 100 | 137, 169, 171 | 69 ms | 4.1 s |
| Host, `full` | `failover --hosts 4 --matches 40 --arbiter etcd` | 169 | 130, 151, 156 | 44 ms | 4.5 s |
| | | 173 | 119, 140, 140 | 44 ms | 4.4 s |
| | | 168 | 129, 161, 163 | 43 ms | 5.3 s |
| | | 168 | 132, 147, 151 | 40 ms | 7.4 s |
| Host, `full`, 1 Gbit/s links | `failover --hosts 4 --matches 20 --link-rate 1000` | 86 | 433, 486, 486 | 46 ms | 7.8 s |
| Host, `large` | `failover --profile large --matches 8` | 33 | 123, 145, 145 | 39 ms | 3.4 s |
| | | 33 | 126, 143, 143 | 40 ms | 3.3 s |
| | | 34 | 121, 147, 147 | 40 ms | 3.2 s |
| Host, `skewed` | `failover --profile skewed --matches 100 --hosts 8` | 174 | 113, 139, 140 | 42 ms | 2.2 s |
| | | 175 | 115, 136, 144 | 41 ms | 2.3 s |
| | | 165 | 121, 141, 142 | 40 ms | 2.3 s |
| Rack and etcd leader, `small` | `failover --hosts 40 --racks 10 --rack --profile small --matches 600 --arbiter etcd --with-etcd-leader --match-age 10` | 752 | 366, 538, 542 | 50 ms | 1.5 s |

**T2 has almost no margin,** because the 300 matches saturate the machine. Three of those 15 failures had a p99 of 301 to 315 ms by themselves. With `--failures 1`, a
second VM gave 280 to 294 ms, and a third, whose CPUs waited more for the hypervisor, **319 to 358 ms**. Each VM had run a benchmark before. The very first run of a VM touches
memory that the hypervisor has not backed, and had a p99 of **397 to 528 ms** and a maximum of up to **653 ms**, at `ab71c95` and slightly earlier commits.

At `fc7c93d`, which changes only staging, three single failures had a p99 of 271 to 290 ms. On a noisier VM one such failure had a p99 of
**457 ms** and a maximum of 566 ms, and one run of the 40 matches had a p99 of 174 ms.

With 300 matches the bots sent inputs 206 to 279 ms late at p99, so at times they offered less than full traffic. That lateness was 39 ms with 200 matches, and at most 8.7 ms in the other rows.

| Median stage after the loss of a primary, in ms | Detection | Rest of seeding | Claim |
|---|---|---|---|
| 300 matches | 115 to 117 | 86 to 90 | 13 to 14 |
| 40 matches | 115 | 3 | 11 |
| 20 matches on 1 Gbit/s links | 118 | 326 | 2 |

The plots show the last runs of the 40 matches and of the rack.

![Freeze after a host failure](plots/host-freeze.svg)
![Gaps between updates around the failures](plots/host-gaps.svg)
![Freeze after a rack failure](plots/rack-freeze.svg)

The baseline alternated with the current commit three times. It broke P5 in its first run with 300 matches.

| Baseline's freeze in ms | p50 | p99 | Maximum |
|---|---|---|---|
| 300 matches, with `--failures 1` | 507, 310, 306 | 2,548, 1,861, 1,319 | 5,483, 2,885, 1,861 |
| 40 matches | 189, 194, 202 | 388, 430, 476 | 404, 445, 478 |
| `large` | 167, 164, 162 | 200, 1,385, 1,344 | 200, 1,385, 1,344 |
| `skewed` | 117, 119, 117 | 214, 193, 229 | 229, 206, 477 |

These figures need cores that the VM really gets. On a **contended VM**, where 5 to 14 of the 32 virtual CPUs were waiting for the hypervisor
on average, earlier commits had a p99 of 940 ms with 300 matches, or no result in the time allowed. Restaging also slows down there, since it yields to any scheduling
delay. With half of each core taken by a real-time process, 40 matches were staged again after 8.2 to 10.8 s at `83aa971`, against 6.4 to 7.4 s for the baseline.

A match that is 10 minutes old seeds as many bytes as a new one. With `--match-age 600` at `1a84de7`, on a machine that was busy
with other work, p50 and maximum were 194 and 558 ms on the built-in arbiter, and 352 and 646 ms on etcd.

A match without a staged spare sends all its memory. With spares turned off at an earlier commit, 20 `full` matches on 4 hosts froze for 0.5 s at the
median, and for 2.3 to 3.2 s on 1 Gbit/s links, which breaks P5. A 256 MiB match needs at least 2.2 s on such a link.

A drain needs no detection, so its floor is one seeding, one claim and part of a tick. Its duration follows from [its pace](../docs/operations.md#maintenance).
These are three alternating runs of `drain --hosts 25 --matches 300 --drains 1`, which moves 150 primaries and 150 backups at full traffic.

| Freeze in a drain, in ms | p50 | p99 | Maximum | Host empty after |
|---|---|---|---|---|
| Current | 45, 46, 47 | 55, 60, 58 | 61, 67, 60 | 13.5 to 13.6 s |
| Baseline | 140, 135, 136 | 310, 277, 280 | 329, 316, 352 | 9.4 to 9.9 s |

**On the noisier VM the drain misses T5,** with a p99 of 134 to 158 ms in three runs, and of 134 to 208 ms in four at `fc7c93d`. Its CPUs waited 3 to 39 s a run for the
hypervisor, against 1 to 3 s above. That may not be the only cause.

In a rolling restart of six separate 2-core hosts with 24 matches at an earlier commit, the longest gap of a match was 91 ms at the median and at most 156 ms.

### Restaging after a rack failure

`failover --rack --racks 4 --matches 264 --players 1 --input-rate 10 --link-rate 840 --arbiter etcd` at `83aa971`, with the memory of `full`, on six cores. A survivor in the fleet
of 400 hosts would repair 16 matches and restage 24, so these survivors have more to do.

| Further options | Matches that a survivor restages | Staged again | Longest freeze |
|---|---|---|---|
| `--hosts 4 --failures 1`, three runs | 66 | 37 to 40 s | 1.4 to 1.7 s |
| `--hosts 8 --failures 3`, first failure | 33 | 26 s | 1.0 s |
| Its third failure, before any rebalancing | About 130 | 70 s | **3.5 s** |

**The last row broke P5 98 times.** Two hosts held a member of nearly every match, and 125 seedings take 2.5 s on a link of 100 MiB/s.

### Separate machines

These are `load` and `merge` on VMs with etcd over TLS. Their traffic passes through tunnels that use the VMs' cores and carry 45 to
100 MiB/s, with a round trip of about 2 ms. Processors differ between VMs by up to a factor of 2. All promises held.

| Setting | Commit | Matches affected | p50, p99, maximum in ms |
|---|---|---|---|
| 5 hosts of 4 cores, 16 `full` matches; five host deaths | `73f94d5` | 56 | 173, 242, 242 |
| One host with 150 primaries and 150 backups among 24 partners of 2 cores; memory of `full`, 8 players, 250 inputs/s; one death a row | `d1993be` | 297 | 468, **622**, **654** |
| | | 297 | 418, **577**, **601** |
| | | 300 | 415, **622**, **631** |

With 300 matches, seeding took 200 to 260 ms after detection at the median, which is the rate of the links. These are three deaths instead of the five
that the method asks for. Three more came while half of the matches were still starting, and had a p99 of 546 to 601 ms. In one of those, a survivor wrongly
counted the host of a spare as failed and sent a whole snapshot, so one match froze for **2.4 s**. The current code
[keeps the spare](../docs/membership.md#failure-detection) in that case, which is shown on shaped links of one machine only.

## Latency

`latency --runs 1 --duration 3 --matches 10`, three times at `fc7c93d`. The floor is two wake-ups and a round trip, and for replies also the input
window of 3.5 ms. The baseline was not measured.

| Added to tick updates, in ms | p50 | p99 | p99.9 |
|---|---|---|---|
| Normal play | 0.52 to 0.76 | 0.91 to **2.11** | 1.30 to 2.42 |
| While staging | 0.72 to 0.82 | 1.74 to **2.21** | 2.40 to 4.39 |
| While another host fails | 0.65 to 0.78 | 1.58 to **2.89** | 1.90 to 4.37 |
| 1% loss between hosts (`--loss 1`), one run at `c45c60e` | 0.61 | 1.92 | 2.64 |
| Stalls of 5 ms | 0.59 to 0.70 | 3.15 to 4.67 | 5.74 to 6.11 |
| Stalls of 50 ms | 0.64 to 0.93 | 47.7 to 49.8 | 51.7 to 53.5 |

| Added to replies, in ms | p50 | p99 | p99.9 |
|---|---|---|---|
| Normal play | 2.19 to 2.41 | 3.82 to 4.39 | 4.06 to 5.23 |
| While staging | 2.40 to 2.47 | 4.40 to **5.08** | 5.04 to 6.05 |
| While another host fails | 2.42 to 2.62 | 4.32 to **5.26** | 5.41 to 10.0 |
| 1% loss between hosts, one run at `c45c60e` | 2.19 | 4.24 | 5.18 |
| Stalls of 5 ms | 2.29 to 2.37 | 4.77 to 5.15 | 7.27 to 7.66 |
| Stalls of 50 ms | 2.70 to 2.86 | 51.2 to 53.1 | 54.4 to 55.4 |

Each cell is the protected less the unprotected latency at that percentile. The injected stalls lasted up to 6.2 and 52.8 ms. Compared with normal
play they delayed tick updates by at most 4.44 and 52.17 ms at p99.9, and the start of ticks by at most 0.42 ms at p99.
On a noisier VM, seven runs at `ab71c95` added 0.9 to 1.6 ms to tick updates at p99 in normal play, but for one with **4.2 ms**.

The first reply of a program that has not reacted to an input for a minute can be **35 ms late**, which misses T7.

## CPU and memory

`cpu --runs 1 --duration 3`, with 40 `full` matches on 4 hosts, three times in alternation with the baseline.
The ratio is the CPU of both members, the spare and the agents over that of the unprotected binary.

| | Current | Baseline | Target |
|---|---|---|---|
| CPU ratio, waking game that never replies on receipt | 0.96, 0.88, 0.90 | 1.80, 2.15, 2.20 | 1.5 |
| CPU ratio, waking game that does (`--io wake --ping-rate 60`) | **1.67, 1.61,** 1.49 | 2.43, 2.72, 2.39 | 1.5 |
| CPU ratio, draining game | **2.37,** 2.18, **2.48** | 3.59, 3.25, 3.46 | 2.2 |
| Own memory per replica in MiB | 1.15 to 1.22 | 3.14 to 3.75 | 2 |

On another VM the worst ratio of a draining game was **2.59**. The floor for a draining game is about 1.7. A ratio can be below 1 because a protected game gets its
inputs in batches and wakes less often.

`cpu --via proxy --io drain --matches 150 --runs 1 --duration 8` ran three times on an idle VM at `4d6e12a`.
One proxy carried all 300,000 inputs/s, with default timeouts and no violation.

| 150 draining matches | Result |
|---|---|
| CPU ratio | 2.16, 2.14, **2.23** |
| Cores | Replicas 2.0, agents 3.8 to 3.9; unprotected 2.6 to 2.8 |
| Cores of the proxy, which the ratio excludes | 6.2 to 6.3 |
| Own memory per replica | 0.99 MiB |
| Spares | 0.027 cores in all; each has 32.5 MiB for a game of 32.2 MiB, and receives 0.045 MiB/s |

A spare of a `skewed` match received 0.6 MiB/s at an earlier commit.

At `1d29771`, one agent with 150 primaries and 150 backups at full traffic took 6.2 cores with its match processes, which is 24 matches a core
(in steady play of `failover --concentrate --matches 300`).

Other servers, from `scripts/measure_server_overhead.py --runs 1 --duration 6`, three times on an idle VM at `4d6e12a`. The ratios
include idle agents and exclude the proxy.

| Server | CPU ratio | Added latency in ms, p50 | p99 |
|---|---|---|---|
| Go | 1.11 to 1.26 | 0.3 to 0.7 | 0.3 to 0.6 |
| Python | 1.97 to 2.21 | 0.8 to 1.7 | 1.3 to 1.7 |
| Node | 1.99 to 2.27 | 1.2 to 1.7 | 2.5 to 3.9 |
| OpenArena with two bots and no player | 1.79 to 2.01 | 0.9 to 1.0 | Too few samples |
| Redis at 1,500 requests/s | 5.77 to 6.22; at `8a4e533`, 6.88 to 7.00 | 0.3 to 0.4 | 0.7 to 0.8 |

## Fleets

These runs use VMs like [those above](#separate-machines), and three etcd members with TLS on VMs of their own.
Each size ran once. Every match had a checked client, and all promises held, with no drift. The hosts of a rack stopped within 34 ms
of each other, by their own clocks, and returned empty after 8 s. Between two failures a random host paused for 2 s.

### 400 hosts and 60,000 matches

`load --profile small --matches 60000 --players 1 --input-rate 10 --start-rate 700 --churn 50` at `95fe3d9`: 400 hosts of 4 cores in
20 racks, etcd on 8 cores each, and 110 load machines of 2 cores. The traffic is that of one player, because more would exceed the tunnels.

| Failure | Matches affected | Freeze: p50, p99, maximum in ms | Unaffected, p99 | Staged again |
|---|---|---|---|---|
| Host | 324 | 167, 743, 791 | 223 ms | 5.7 s |
| Rack | 6,109 | 596, 1,019, 1,814 | 303 ms | 4.2 s |
| Rack and the etcd leader | 6,324 | 1,298, 1,529, 2,584 | 295 ms | 8.9 s |
| Rack | 6,657 | 594, 1,019, 1,178 | 298 ms | 3.9 s |
| Rack and the etcd leader | 7,109 | 2,320, 2,521, 2,905 | 346 ms | 5.7 s |
| Four pauses | 1,325 | 197, 335, 554 | | |

![Freeze over the five failures](plots/fleet-freeze.svg)
![Timeline of the first rack failure](plots/fleet-rack-timeline.svg)

Detection took 125 ms at the median, and most of the rest is the wait for etcd. **With the leader lost, the margin to P5 was 0.1 s.** The load
machines had 14% of their CPU idle and sent inputs 78 ms late at p99, which is part of every gap. 565 reconfigurations had no injected fault.

| Control plane | Result |
|---|---|
| Starting 60,000 matches | 655 a second, none failed; 0.6 s each at the median |
| 50 starts and 50 stops a second throughout | None failed. In the 5 s after a failure a start took 0.7 s at the median and 3.1 s at p99 |
| `match list --json` from a load machine, after the failures | 4.1 to 4.9 s, against a target of 2 s |
| Primaries per host before the failures | 128 to 175 on 96% of the hosts; 277 of 400 within 10% of the mean, against a target of all |
| etcd leader in play | 1.7 to 2.1 cores; 1,700 requests and 420 writes a second; a database of 243 MB at the end |
| etcd leader after a rack failure | Up to 4.9 cores and 3,500 requests a second; about 10,000 writes a second for 2 to 3 s |

Later commits address three of these misses. They have not run on a fleet of this size:

| Miss | Evidence for the current code |
|---|---|
| The wait for etcd | In [the arbiter's benchmark](../docs/arbiter.md) of a rack loss, and on 900 hosts below |
| Listing | 60,000 generated records on a real agent and etcd, also with a failed rack: 0.7 to 1.0 s on links of 100 MiB/s, 1.1 to 1.3 s on 45 MiB/s, and 1.2 to 1.9 s with all four cores busy ([the `listing` benchmark](../docs/benchmarks.md#balance-listing-and-detection) at `c3151de`) |
| Balance | 50 real agents in two cells with 150 idle matches each: all within 2.0% after the starts, 3.3% under churn and 4.4% after a rack failure, and within 10% 56 s after that rack returned ([the `balance` benchmark](../docs/benchmarks.md#balance-listing-and-detection) at `09e6b6d`, once, with `--matches-per-host 150 --concurrency 96 --churn-duration 40s --continuous-churn`). With 40 or 12 matches a host, churn alone gives **12% and 17%**. Simulated: all 400 hosts within 4.7% (`cargo test -p understudy-core --test membership -- --nocapture balance::`) |

### 1,000 machines

`load --profile small --matches 9900 --players 1 --input-rate 10 --start-rate 600 --churn 50` at `82bf203`: 900 hosts of one core in 45 racks, etcd on
4 cores each, and 97 load machines of one core. **`failure_timeout` was 300 ms,** to leave such hosts CPU for matches, which adds 200 ms to each freeze.
The hosts were 50% busy at the median, and 79% at most among the 52 that were sampled.

| Failure | Matches affected | Freeze: p50, p99, maximum in ms | Unaffected, p99 | Staged again |
|---|---|---|---|---|
| Host | 22 | 331, 365, 365 | 195 ms | 2.8 s |
| Rack | 449 | 342, 417, 472 | 235 ms | 2.3 s |
| Rack and the etcd leader | 444 | 489, 926, 992 | 219 ms | 2.0 s |
| Two pauses | 46 | 307, 348, 348 | | |

![Freeze over the three failures](plots/fleet-900-freeze.svg)

These hosts missed T5 without any failure: equal windows before the first fault had a p99 of 219 ms, against 225 ms for the unaffected matches. Most long gaps were stalls of
single hosts, whose cause is not known. On 100 such hosts the figures were 141 and 216 ms.

Matches started at 553 a second, and no start or stop failed. 24 reconfigurations had no injected fault. Each etcd member used about 1.1 cores for 850 requests
a second, and at most 1.6 cores. At the end, the 857 hosts without a fault had 20 to 28 replicas, and 741 were within 10% of the mean.

### 40 hosts with the memory of `full`

`load --profile full --matches 6000 --players 2 --input-rate 60 --churn 5` on 40 hosts of 8 cores in 20 racks. Each survivor seeds as many
bytes as in a fleet of 400. The build was `95fe3d9` without the rounding of staging priorities, and 16 starts timed out.

| Failure | Matches affected | Freeze: p50, p99, maximum in ms | Unaffected, p99 | Staged again |
|---|---|---|---|---|
| Host | 300 | 241, 664, 832 | 227 ms | 24 s |
| Rack | 626 | 348, 684, 1,172 | 231 ms | Not within the 25 s until the next fault |
| Rack and the etcd leader | 684 | 495, 1,194, 2,300 | 276 ms | Not within the last 30 s of the run |

### Work of a host by the size of the fleet

A host sends 50 heartbeats a second to each partner, or 17 with a `failure_timeout` of 300 ms. The figures are medians.

| Hosts | Setting | Partners | TCP connections | etcd requests a second | CPU of the agent |
|---|---|---|---|---|---|
| 10 | Idle, on one machine, at an earlier commit | 9 | 21 | 3.2 | 0.03 cores |
| 36 | Idle, on one machine, at an earlier commit | 35 | 73 | 1.9 | 0.05 cores |
| 40 | The run with the memory of `full` | 39 | 203 | 5.3 | 0.86 cores |
| 400 | The run with 60,000 matches | 32 | 153 | 4.1 | 0.50 cores |
| 100 | The setting of the 900 hosts, with 1,100 matches, at `d1993be` | 32 | 124 | 3.2 | 0.11 cores |
| 900 | The run on 1,000 machines | 36 | 109 | 2.8 | 0.12 cores |

[The simulator](../docs/simulator.md) has simulated figures for rack losses among 400 and 1,000 hosts.

## Capacity

For 60,000 `full` matches on 400 hosts, each with 150 primaries, 150 backups and 150 spares. A rack loss adds 5% to each survivor.

| Resource | Amount | Basis |
|---|---|---|
| Memory of a host | 15 GiB | Measured on the 40 hosts |
| Cores of a host | 6.2, before any reserve | Measured for one host at full traffic over loopback. A network card adds to it |
| Traffic to players | 1.1 Gbit/s a host | Computed from the profile |
| Traffic after a host or rack failure | About 25 MiB at once per survivor, then about 1 GiB of restaging | Computed; it takes 0.2 s at 1 Gbit/s, so T2 needs faster links |
| etcd | Three members of 8 cores, on machines without matches | Measured with 60,000 `small` matches. Its load does not depend on the profile. [Four such clusters](../docs/arbiter.md#performance) more than halve the wait in a rack failure |
| The fleet | 2,500 cores, 6 TiB and 440 Gbit/s | Extrapolated from one host |

## Faults

| Run | Commit | Result |
|---|---|---|
| Simulator, 1,000,000 seeds | `ab71c95` | No violation in 4.5 million faults |
| `faults --faults 240` with the seeds 3104, 3107, 4101 and 4102, and `--faults 40 --seed 5101`, on 4 cores each | `ab71c95` | No violation, drift or leak |
| 103 faults, one every 8 s, on six separate 2-core hosts with 40 `skewed` matches: power loss of hosts and etcd members, partitions and pauses | `d1993be` | No violation or drift. Freeze p50 234 ms, p99 1.1 s and at most 2.0 s. Some spare was missing for up to 40 s |
| `faults` with 2 s pauses for 10 minutes, with saturated CPU for 30 s, and with etcd down for 60 s, on 4 cores each | `ab71c95` | No violation, drift or leak |
| [The audit](../audit/README.md), beside the soak | `ab71c95` | No violation in 61 scenarios on 16 cores. On 4 saturated cores, three scenarios **broke P5**, and none broke P1 to P4 |
| The audit on 16 cores, beside the tests and `faults --faults 60 --seed 5102` | `fc7c93d` | No violation of a promise. 60 of 61 scenarios passed: with etcd's default timeouts, one rack loss took **3.48 s** |

### Soak

`soak --profile skewed --matches 500 --hosts 10 --bot-threads 4 --duration 3600 --interval 120`, on 16 cores of a machine whose other cores were busy.
In 500 match-hours with 29 host failures there was no violation, no drift and no reconfiguration without a fault. The freeze was p50 154 ms, p99 214 ms and at
most 257 ms. Unaffected matches had a p99 of 97 ms, against 44 ms in equal windows without a fault.

| Memory in MiB, at minute | 3 | 9 | 21 | 34 | 46 | 58 |
|---|---|---|---|---|---|---|
| All ten agents | 138 | 145 | 147 | 147 | 147 | 152 |
| The agent that never failed, with about 110 replicas | 13.5 | 15.6 | 17.2 | 18.0 | 18.8 | 20.4 |
| All match processes | 10,156 | 10,152 | 10,203 | 10,154 | 10,140 | 10,145 |

| [Growth](../docs/benchmarks.md) per replica in MiB; the report allows 0.1 | All processes | The agent that never failed | The original replicas |
|---|---|---|---|
| The soak | -0.02 | 0.03 | 0.02 |
| `steady`, 10 minutes | 0.03 | 0.02 | 0.00 |

The agent that never failed had not levelled off after the hour. Its players rose from 254 to 344 meanwhile, which may be part of the cause.
