# Past benchmarks

The manual once kept every run, from ten commits and two protocols, so a reader could not tell which figure was current. [It now has](../docs/performance.md) one for each target.
This page keeps the runs as they were reported at `d7416f98`, with their commits and baselines. "Current" means the build that a section names.

The **freeze** is the longest gap between consecutive updates at any player of a match. Every figure is measured at the players,
with silent failures and the history checker on. No run on this page broke P1 to P4 or showed drift, and only [the fleet](#fleets) and [one audit scenario](#faults) exceeded the 3 s of P5. Commands are arguments of
`understudy bench`; [benchmarks](../docs/benchmarks.md) has the method, the profiles and the limit of each target.

The first two sections, [Fleets](#fleets) and the first table of [CPU and memory](#cpu-and-memory) are of quorum replication. **The other sections from [Freeze](#freeze) to [Spares](#spares), and [Faults](#faults), were measured with two members and a spare**, and have not been repeated.
Unless one of them says otherwise, its runs had one AMD EPYC VM of 8 cores with Linux 7.3 for all hosts and bots, and `net.core.rmem_max`
and `wmem_max` at 8 MiB. Their build is `ed7e624`, less one fix of returning spares, and their baseline is release 0.1.0.

## Targets

The figures for a full host, T9 and T11 are from [the comparison below](#against-release-020). The `quorum` runs, which gave T8, T12, T13 and the rest of T5 and T6, had etcd and one VM of 32 cores that **other work kept at a load average of 20 to 110**.
They therefore used few matches, with `--players 8 --input-rate 250`. Each of their figures is from one run of a development build, with `--matches 6 --failures 2 --duration 3 --busy-loops 8`, so its p99 is its maximum.

| | Measure | Target | Measured |
|---|---|---|---|
| T2 | Freeze when the host of the primary dies | p99 70 ms, maximum 100 ms | **Missed** with etcd: p99 93 to 98 ms and at most 99 ms for a full host of 150 primaries, or 142 ms on a VM that lacked CPU; p99 75 ms with 50 primaries. Met at 64 to 65 ms with 20 matches and the built-in arbiter. [The journal](early-takeover.md#results) has the other runs |
| T3 | The same for `skewed`, `large` and `heavy` | p99 100 ms | 64, 61 and 98 ms, with 12, 8 and 4 matches on an idle VM and the built-in arbiter |
| T5 | Freeze of a match that loses only a follower | p99 45 ms | **Missed** for a full host, at 59 to 66 ms. With few matches, 41 to 43 ms for a dead, lossy or starved follower, but **missed** at 51 ms under `follower-stalls`, and at 57 ms in a run whose control had 51 ms |
| T6 | Time until every match has all its copies | 15 s after a host | **Missed** for a full host: a fourth copy was still missing 15 s after all third ones existed. With few matches, 5 to 11 s after one host, and 7 s after two |
| T8 | Further lateness of output at p99, while one follower is slow | 5 ms | 0.9 ms with stalls of 20 ms, 1.1 ms with 30% loss, and 0.6 ms without CPU |
| T9 | CPU over the unprotected binary | 2.8 times a draining game, 2.0 a waking one, 3.5 `small` | Met for a waking game, at 1.87. **Missed** for a draining one, at 3.3 to 3.4, and for `small`, at 5.1 to 5.2 |
| T11 | Own memory per replica | 2 MiB | Met: 1.1 MiB for each of four match processes with 100 matches, and 1.5 MiB with 16 |
| T12 | Freeze with a slow host | 500 ms | 307 ms for `lossy-survivor`, 378 ms for `primary-loss`, and 131 ms for `primary-starvation` |
| T13 | Two hosts die at once | No loss; p99 500 ms | No match was lost, and the longest freeze was 87 ms |

T4 and T7 have not been measured with quorum replication. T10 had no takeover in 150 s at 70% CPU; its 10 minutes were not run.

## Against release 0.2.0

The release builds of `fea19856` and `3ecc3d63` ran three times in alternation, without warm-up. All hosts, bots and three members of etcd 3.4.23 shared an otherwise idle VM with 32 AMD EPYC cores, Linux 6.18 and
`net.core.rmem_max` at 4 MiB. Its CPUs waited for their host for 5, 4 and 3 s in the runs of the release, and for **9, 13 and 28 s** in those of `3ecc3d63`, nearly all of it during `failover`. A run took 174 to 221 s.

`failover --concentrate --matches 300 --players 8 --input-rate 250 --arbiter etcd --failures 2 --control-duration 8` stops a host with 150 primaries and 150 backups.
**The first run of `3ecc3d63` reached a timeout of 165 s before its report**, so the other two had `--failures 1`. That makes two failures against the release's six, where the targets ask for five.
The release does not report roles, so its rows are computed from its recording, by the initial role of the stopped host.

| Times in ms | `fea19856` | `3ecc3d63`, runs 2 and 3 |
|---|---|---|
| Freeze after the loss of the primary, p50 | 83, 80, 76 | 67, 72 |
| p99 | 114, 103, 97 | **93, 98** |
| Maximum | 116, 107, 102 | 96, 99 |
| Detection, p50 | 52, 53, 47 | 38, 37 |
| All that follows detection, p50 | 14, 13, 13 | **27, 31** |
| Freeze after the loss of the backup, p50 | 83, 81, 77 | 44, 49 |
| p99 | 111, 103, 98 | **59, 66** |
| Maximum | 113, 104, 101 | 67, 72 |
| Control, p99 | 36, 36, 36 | 36, 36 |
| Lateness of the bots' inputs, p99 | 16, 10, 12 | 21, 20 |
| Time until all copies are back | 6.8, 6.5, 6.0 s, for three copies | **Infinite** in both, for four copies |
| Reconfigurations without a fault | 0, 0, 0 | 0, 0 |

The loss of a backup costs clearly less than in the release. After the loss of a primary, the [early takeover](../docs/membership.md#early-takeover) shortens detection, but what follows takes twice as long, and the p99 is hardly better.
The time is infinite if a fourth copy is missing 15 s after all third ones exist; the cause is not known. A silent follower is replaced only after 3 to 6 s, since it may return without a copy.

The CPU rows are from `cpu --hosts 4 --runs 1`, with the built-in arbiter. The first run of `3ecc3d63` had no time left for the waking game.

| Load | Measure | `fea19856` | `3ecc3d63` |
|---|---|---|---|
| `--matches 100 --io drain --duration 4` | CPU over the unprotected binary | 4.09, 3.84, 3.51 | **3.37, 3.30, 3.39** |
| | Cores of match processes and agents | 7.1, 7.1, 6.5 | 6.3, 6.5, 6.9 |
| | Own memory per match, MiB | 4.0, 4.0, 4.0 | 4.4, 4.5, 4.5 |
| `--matches 100 --io wake --duration 4` | CPU over the unprotected binary | 2.19, 2.00, 2.01 | 1.87, 1.87 |
| | Cores | 11.3, 11.0, 10.6 | 10.0, 10.4 |
| | Own memory per match, MiB | 3.6, 2.9, 3.9 | 4.2, 4.2 |
| `--profile small --matches 200 --io drain --duration 6` | CPU over the unprotected binary | 6.67, 7.17, 7.32 | **5.13, 5.23, 5.13** |
| | Cores | 2.6, 2.9, 2.8 | 2.0, 2.2, 2.3 |
| | Own memory per match, MiB | 1.8, 1.8, 1.8 | 1.8, 1.8, 1.8 |

For the draining game the cores of the two builds overlap, and part of the lower ratio comes from a costlier unprotected run: 1.9 to 2.0 cores against 1.7 to 1.9. P1 to P5 held in every report, without drift.

## Freeze

The floor is the failure timeout of 50 ms, one claim and up to one tick of 33 ms. With a replaying spare, a failover sends a few KiB of log, so
neither the memory of a match nor the rate of the links adds to it.

### A full host

`failover --concentrate --matches 300 --failures 5` ran at `7462345` on an otherwise idle VM of 32 cores, three times in alternation with the baseline, which had two failures a run.

| Freeze in ms | p50 | p99 | Maximum | Staged again | Reconfigurations without a fault |
|---|---|---|---|---|---|
| Current | 84, 86, 86 | **128, 133, 146** | 148, 187, 160 | 11.1 to 11.5 s | 0, 0, 10 |
| Baseline | 254, 227, 230 | 366, 303, 306 | 409, 335, 381 | 7.1 to 8.1 s | 0, 0, 0 |

The control had a p99 of 37 ms. Detection took 54 to 65 ms at the median, counted from the last message of the failed replica. What follows it took 17 to 21 ms, of which 11 to 13 ms were the claim, and 76 to 87 ms at p99.
At most 33 KiB were sent. The 300 matches saturate the machine: the bots sent inputs about 240 ms late at p99, so at times they offered less than full traffic.

On **separate machines**, the failing host had 8 cores, its eight partners had 4 each, and three further VMs ran etcd with TLS. Their traffic
passes through tunnels that use the VMs' cores and carry 45 to 100 MiB/s, with a round trip of about 2 ms. The load was therefore
`load --profile full --matches 300 --players 8 --input-rate 250`, with new matches for each failure. The baseline and `585966a` ran once each, on the same VMs.

| Freeze in ms | Failures | p50 | p99 | Maximum | Sent after the failure | Unprotected control, p99 |
|---|---|---|---|---|---|---|
| `585966a` | 5 | 123 | 192 | 281 | 3 KiB at most | 145 |
| Baseline | 3 | 466 | 671 | 907 | 2.1 MiB | 203 |

After the loss of a primary, the median stages were 64 ms until detection, 3 ms for the spare to catch up and 31 ms for the claim. What
follows detection had a p99 of 109 ms. Some spares were still missing when the failed host was killed 24 s later; the baseline had all after 22 s.

![Freeze after a host failure on separate machines](plots/host-freeze-with-replay.svg)

### Smaller clusters

Each figure is the p99 in ms of one run of five failures. Where there are three, the two builds alternated.

| Failure | Command | Current | Baseline |
|---|---|---|---|
| Host, `full`, 1 Gbit/s links | `failover --hosts 4 --matches 20 --link-rate 1000` | 91, 93, 96 | 514, 529, 526 |
| Host, `full`, etcd | `failover --hosts 4 --matches 24 --arbiter etcd` | 99 | |
| Pause of 2 s, `full` | `failover --hosts 4 --matches 24 --pause 2` | 99 | |
| Host, `large` | `failover --profile large --matches 6` | 93, 85, 89 | 142, 133, 152 |
| Host, `heavy` | `failover --profile heavy --matches 2` | **523** | 1,368 |
| Host, `skewed` | `failover --profile skewed --matches 40 --hosts 6` | 92, 91, 92 | 136, 153, 152 |
| Drain, three times | `drain --hosts 6 --matches 30` | 51 | |
| Rack and the etcd leader | `failover --hosts 20 --racks 10 --rack --profile small --matches 200 --arbiter etcd --with-etcd-leader` | **391** | |
| Host with 300 members, 1 Gbit/s links | `failover --concentrate --hosts 9 --matches 300 --memory 8 --players 1 --input-rate 250 --link-rate 1000` | **505** | |

The control had a p99 of 36 to 45 ms. Unaffected matches had a p99 of at most 69 ms, except in the last row. That load is too much for 8 cores, and its unaffected matches had 346 ms.
For `heavy`, the first failure took 523 ms for an unknown reason, and the other four at most 86 ms. Its spares returned within 25 s. Four of the five losses of an etcd leader stayed below 200 ms.

`sweep memory --matches 3` gave a p99 of 80 to 85 ms from 1 MiB to 1 GiB. `sweep link-rate --matches 6 --values 100,1000,10000` gave 84 to 91 ms from 100 Mbit/s to 10 Gbit/s.

![Freeze by the memory of a match](plots/freeze-by-memory.svg)
![Freeze by link rate](plots/freeze-by-link-rate.svg)

[The journal](detection-timeout.md) compares failure timeouts from 40 to 100 ms, on one machine and on separate ones. A match whose new spare is not ready at a second death must copy its memory first.

| `sweep second-death --matches 12 --failures 2`, maximum in ms | After 0.3 s | 1 s | 3 s | 10 s |
|---|---|---|---|---|
| Current | 240 | 169 | 89 | 87 |
| Baseline | 289 | 328 | 147 | 140 |

### Constant pauses

`storm --matches 80 --players 8 --input-rate 250 --rest 30` pauses one of 8 hosts for 2 s every 3 s, for 10 minutes. In two runs the freeze had a p99 of 95 and 90 ms, and was at most 123 ms.
Unaffected matches had a p99 of 57 and 49 ms, and there were 21 and 18 reconfigurations without a fault. A returning host was a spare again within 1.4 s.
The hosts had 4 to 13 primaries each after the last pause. Thirty seconds later they had 9 to 11 in one run, and still **4 to 11** in the other.

## Fleets

[The fleet script](../docs/benchmarks.md#a-fleet) ran 1,744 `small` and 256 `skewed` matches on 40 VMs of 4 cores, in 20 racks and 3 zones, with three etcd members and 8 load machines. Five further matches started and ended each second.
From the fourth failure on, a random host paused for 2 s every 2 s. The build is `0311c8e3`. Each column is one run of 290 s, all on the same VMs.

**These VMs are noisy.** The hypervisor took 12% of the median host's CPU and 45% of the worst's, all traffic passes through a tunnel process, and the hosts were two thirds busy. The unprotected control had a p99 of 92 ms.

| Lost their primary: p50, p99 in ms | Default | `failure_timeout = "80ms"` | Release 0.2.0 |
|---|---|---|---|
| Host | 169, 277 | 202, 606 | 184, 426 |
| Rack | 152, 616 | 161, 465 | 217, 740 |
| Rack and the etcd leader | 321, 526 | 312, 511 | 298, 653 |
| Rack, under pauses | 166, 369 | 173, 264 | 103, 569 |
| Two racks, under pauses | 157, 425 | 205, 1,304 | 6 matches lost |
| A zone, under pauses | 260, 1,412 | 253, 1,392 | 249 matches lost |
| The 67 pauses | 183, 686 | 173, 518 | 142, 528 |
| **Other figures** | | | |
| Lost only a follower with a rack, p99 | 270 | 333 | 747 |
| Lost matches | 0 | 0 | 255 |
| Freezes over 3 s that ended | 3 | 2 | Not counted apart |
| Takeovers from a host that had not failed | 1,145 | 364 | 1,780 |
| Hand-overs of slow primaries | 876 | 972 | |
| Time until all copies are back, but for the zone | 8 to 14 s | 8 to 15 s | 3 to 13 s, for three copies |

P1 to P4 held. **T4 and T5 are missed here**, also with the 52 ms that the control adds, and so is the p99 of T13 in three of four failures. After the zone, some matches lacked a member at the end of the run, 40 s later.
In each freeze over 3 s, two members had died and the other two paused one after the other, so no seal quorum ran for 3 s. The longest took 3.3 s.

With 150 `small` primaries a host, the VMs were 84% busy, and a rack took 339 ms at the median and 977 at p99.

This protocol has not run on more hosts. [The simulator](../docs/simulator.md#rack-losses-in-a-fleet) has figures for 400 and 1,000, and [the arbiter's page](../docs/arbiter.md#performance) has the time of their claims.
[The journal](fleet-with-quorums.md) has an earlier run on quieter VMs.

## Latency

Each figure is the protected less the unprotected latency at that percentile, in ms. The floor is two wake-ups and a round trip, and for replies also the input window of 3.2 ms.
That window is the same however rarely a program replies.

`latency --shards 8 --runs 1 --duration 4 --disturbances` ran at `f460cda` on an idle VM of 32 cores, three times in alternation with the baseline. It puts all primaries on one host and all backups on
another. A draining game has `--io drain --ping-rate 0`.

| Matches | Measure | p50 | p99 | Baseline, p50 | p99 |
|---|---|---|---|---|---|
| 16 `full`, waking | Tick updates | 0.5 to 0.6 | 0.76, 0.91, 0.98 | 0.5 to 0.6 | 1.10, 1.05, 1.05 |
| | Replies | 2.1 to 2.2 | 3.57, 3.63, 3.66 | 2.2 | 3.97, 3.85, 3.75 |
| 150 `full`, draining | Tick updates | 0.7 to 0.8 | **1.17, 1.48**, 0.93 | 2.6 to 2.7 | 6.8, 5.8, 7.2 |

The next runs had six cores of a busy VM, where the baseline alone varied by a factor of up to six, so they show only that T7 is not met there. One shard with 19 waking matches is about as busy as a shard of a full host.

| Three runs in alternation, p99 | Tick updates | Replies | Baseline, tick updates | Replies |
|---|---|---|---|---|
| `--matches 19 --shards 1` | 3.6, 2.6, 12.7 | 6.8, 6.3, 20 | 5.6, 1.1, 6.1 | 8.8, 4.2, 9.6 |
| `--profile skewed --matches 8 --shards 2` | 6.4, 7.8, 4.3 | 5.6, 6.2, 8.4 | 6.8, 3.5, 9.5 | 5.3, 3.2, 9.1 |

On that VM, the 45 rare replies of `--profile small --matches 24 --ping-rate 0.01 --duration 200` were 2.9 ms late at the median and 6.1 ms at most.

The disturbances are from three runs of `latency --runs 1 --duration 5 --matches 4` at `585966a`, whose normal play was up to 0.6 ms slower at p99.

| | Tick updates, p50 | p99 | Replies, p50 | p99 |
|---|---|---|---|---|
| While a spare is copied | 0.7 to 0.9 | 1.7 to 2.7 | 2.3 to 2.6 | 4.4 to 5.2 |
| Stalls of 5 ms | 0.6 to 0.9 | 3.2 to 3.9 | 2.4 | 5.1 to 5.8 |
| Stalls of 50 ms | 0.6 to 0.8 | 1.7 to 8.3 | 2.3 to 2.4 | 4.2 to 14 |
| While another host fails | 0.7 to 0.8 | 2.3, **21, 33** | 2.4 to 2.6 | 5.2, **27, 49** |

The stalls of 50 ms cause failovers, which probably moved members to the host that then failed. With `--disturbances host-failure` alone, the last row was 1.7 and 3.4 ms for
tick updates on two VMs. A third VM was too noisy to tell, with 26 ms in normal play.

## CPU and memory

The ratio is the CPU of all four copies and the agents over that of the unprotected binary. `cpu --hosts 4 --runs 1` ran three times at `536200a2`, on an idle VM of 32 AMD EPYC cores.
That build lacks the cheaper steps of the present runtime.

| Load | Unprotected, cores | Match processes | Agents | Ratio | Target | Own memory per replica, MiB |
|---|---|---|---|---|---|---|
| `--matches 100 --io drain --duration 4` | 1.9 | 2.3 to 2.4 | 4.0 to 4.4 | **3.67, 3.37, 3.37** | 2.8 | 1.1 |
| `--matches 40 --io wake --duration 3` | 1.8 to 2.1 | 1.8 | 2.5 to 2.6 | **2.16, 2.18, 2.35** | 2.0 | 1.1 |
| `--profile small --matches 200 --io drain --duration 6` | 0.4 | 0.9 | 1.2 to 1.3 | **5.61, 5.41, 5.69** | 3.5 | 0.45 |

With the cheaper steps, two or three runs gave 3.3 to 3.4 for draining games, 1.87 for 100 waking ones and 5.1 to 5.2 for `small`. [Later runs](cpu-targets.md) have three copies too.

Four executions and the players' packets alone cost a draining game about **2.0 times**. The rest is mostly cache misses, since each replica is cold after 33 ms.
[The journal](shard-wake-ups.md) has the profile. All traffic was on loopback, where a send includes its delivery; no network card was measured.

### Matches per core

Each figure is the number of matches over the cores that they kept busy, as the median of three runs with three copies. It includes no reserve.
With four copies, the runs above give 16 draining `full` matches a core, 9 waking ones and 93 `small` ones.

| Load | Unprotected | Roofline | Current | Baseline | Latency target |
|---|---|---|---|---|---|
| 150 `full`, draining | 54 | 30 | 19 | 25 | Missed by up to 0.5 ms, and by 4.8 to 6.2 ms in the baseline |
| 150 `full`, waking | 19 | | 11 | 15 | Not measured on an idle machine |
| 16 `full`, waking | | | 10 | 13 | Met. The baseline misses it by up to 0.1 ms |
| 16 `skewed`, draining, on the busy VM | 27 | About 9 | 8.2 | 11 | Not measured on an idle machine |

The `skewed` row is from `cpu --profile skewed --matches 16 --hosts 3 --shards 1 --io drain`, with ratios of 2.9 to 3.5 against 2.5 to 2.7. These are the 16 largest ranks, which mostly compute, so three executions are their roofline.

### Other servers

These figures are of quorum replication with three copies. `scripts/measure_server_overhead.py --matches 2 --runs 1 --duration 5` ran at `156f0477`, which lacks the cheaper steps of the runtime and of the shards, three times in alternation with release 0.2.0.
Each server had three cores of a 32-core AMD EPYC VM. **Its host withheld CPU in the first run, and in the first two of the release.** Cores are medians. The ratio includes
the idle work of three agents, and omits the proxy. The latency includes the proxy.

| Server | Unprotected, cores | Match processes | Agents | Ratio | Release | Added latency, p50 in ms |
|---|---|---|---|---|---|---|
| OpenArena | 0.03 | 0.06 | 0.10 | 7.3, 4.2, 4.5 | 6.6, 5.7, 4.3 | 8.0, 0.8, 1.0 |
| Go | 0.12 | 0.17 | 0.17 | 3.9, 2.9, 2.7 | 2.2, 4.2, 2.5 | 7.8, 0.7, 0.5 |
| Node | 0.10 | 0.30 | 0.17 | 7.1, 4.6, 4.2 | 4.4, 6.3, 4.0 | 8.7, 1.9, 2.5 |
| Java | 0.11 | 0.41 | 0.18 | **7.9, 5.5, 5.2** | 1.7, 5.2, 3.2 | 11.6, 4.0, 1.9 |

Java is measured 15 s after its start, while its JIT compiler runs in [translated](../docs/runtime.md#time-slices) threads. Its processes take twice the CPU of the release for about 40 s, and 1.2 times afterwards.
With two members and a spare, four Python servers had ratios of 2.7 to 3.1.

### Redis Sentinel

`scripts/compare_redis_sentinel.py` ran three times for each row, on four to eight cores of a 32-core Xeon VM under a load average of about 95. One client sends `INCR`.
`4a60184c` is **a development build with assertions and without LTO**, so its CPU time is an upper bound.

| System | Copies | Failure | Gap, ms | Acknowledged writes lost | Latency, p50 in ms | CPU for a write, µs |
|---|---|---|---|---|---|---|
| Sentinel | 3 | `cut` | 1,513 to 1,662 | 2,183 to 5,440 | 0.03 to 0.05 | 26 to 33 |
| Sentinel with `WAIT 1 0` | 3 | `cut` | 1,660 to 1,670 | 0 | 0.05 to 0.07 | 42 to 57 |
| Understudy `4a60184c` | 3 | `cut` | 53 to 55 | 0 | 0.50 | 539 to 657 |
| Understudy `4a60184c` | 4 | `stop` | 31 to 37 | 0 | 0.50 to 0.55 | 609 to 803 |
| Release 0.2.0 | 4 | `stop` | 49 to 52 | 0 | 0.50 to 0.52 | 332 to 385 |

The goal of 190 µs for a write is **missed**, and release builds also show [a rise since 0.2.0](other-servers.md).

### The proxy

One proxy with 8 threads for a full host, which is 300,000 inputs and 288,000 updates a second, takes **about 5 cores**. That misses the target of 2.5.
An estimated 2.3 cores are the kernel's cost of one datagram for each message of a client. The figures are from three runs of
`cpu --via proxy --io drain --matches 150 --runs 1` and of `latency` with that load, at `94bd4f7`, over loopback on an idle 32-core AMD EPYC VM. No network card was measured.

| | Through the proxy | Unprotected |
|---|---|---|
| Cores of the proxy | 4.7 to 5.1 | |
| Cores of the agents | 3.0 to 3.5 | |
| Tick update latency, p99 | 3.0 to 3.8 ms | 1.1 to 1.3 ms |
| Input to update, p99 | 35 ms | 33 ms |

With `--io wake --ping-rate 60`, whose inputs are not [sent in batches](../docs/client.md#proxy), the proxy takes 4.9 to 5.5 cores.

## Spares

Replay costs a third execution, and pages cost freeze and traffic. The steady costs are from `cpu --io drain --duration 20` and `scripts/measure_spare_modes.py`, one run each on four cores
of a busy VM. Each cell has replay first and pages second. For the last three rows, cores and traffic are those of the spare's whole host.

| Match | Cores of the spare | Its memory in MiB | Pages sent in play, MiB/s | Sent after a failure, MiB | Freeze in ms |
|---|---|---|---|---|---|
| `full` | 0.008, 0.0002 | 34, 33 | 0, 0.09 | 0.01, 2.1 | |
| `skewed`, mean of 8 | 0.06, 0.001 | 88, 88 | 0, 1.4 | | |
| `heavy` | 0.36, 0.02 | 1,031, 1,029 | 0, 38 | | |
| `heavy --memory 2` | 0.35, 0.0001 | 7, 5 | 0, 0.003 | | |
| Go | 0.07, 0.02 | 159, 145 | 0, 0.5 | 0, 14 to 21 | 83 to 92, 219 to 289 |
| Node | 0.29, 0.05 | 458, 293 | 0, 1.5 | 0, 25 to 74 | 69 to 70, 411 to 667 |
| Java | 0.09, 0.03 | 220, 191 | 0, 0.7 | 0, 16 to 21 | 71 to 80, 274 to 282 |

A match pauses once for the snapshot of a new spare, just after a tick. On the same busy cores that took 1 to 3 ms for `full`, 8 to 26 ms for `large` and 21 to 51 ms for `heavy`.
Only `heavy` has less time than that until its next tick.

## Host files

Four hosts on one 32-core VM with 7.2 GiB in 150,000 system files, at a load average of about 33 from other work. The figures are the ranges of three runs of a development build, timed around each command.

| Command | Time |
|---|---|
| `cluster up`, the first time for a user | 1.5 to 3.3 s with the files in the page cache; 10.6 s otherwise, in one run |
| `cluster up` | 0.15 to 0.18 s |
| `match start` of a small C server, the first on a cluster | 0.25 to 0.30 s |
| Later starts | 0.21 to 0.29 s, and 0.5 s of CPU time on each host of the match |
| `check --duration 1s` of that server | 0.25 to 0.30 s |
| `match start` with 512 MiB of new declared files; again | 2.7 to 3.4 s; 0.3 to 0.5 s, both at a load average of 60 to 80 |

`demo` hashes only the libraries of its game. An agent that hosts a match spends 0.1 s of CPU time every 15 s on looking for package upgrades.

## Capacity

For 60,000 `full` matches on 400 hosts, each with 150 primaries and 450 followers. A rack loss adds 5% to each survivor.

| Resource | Amount | Basis |
|---|---|---|
| Memory of a host | 20 GiB | Four copies of 33 MiB for each match |
| Cores of a host | 10 for draining games and 16 for waking ones, before any reserve | Scaled from [measurements](#cpu-and-memory) over loopback |
| Traffic to players | 1.1 Gbit/s a host | Computed from the profile |
| Traffic after a host or rack failure | About 1 GiB for each survivor, in the background | Computed; it creates the new followers |
| etcd | Three members of 8 cores, on machines without matches | Measured with 60,000 `small` matches at `95fe3d9`. [Four such clusters](../docs/arbiter.md#performance) more than halve the wait in a rack failure |

## Faults

| Run | Commits | Result |
|---|---|---|
| `faults --fault-duration 3 --faults 42`, 1,050 faults in 25 runs, of which 19 had `--no-bad-players` | `ed7e624` | No violation, leak or drift |
| [The audit](../audit/README.md) | `134e42de`, with quorums | All 113 scenarios pass |
| Its scenario `fail_racks_with_default_etcd_timeouts`, on a saturated machine | `9338ea7` | **Fails**: one of four rack losses took 3.03 s with the election ([K31](../docs/known-issues.md#freezes)) |

## Time slices

Time slices, for a worker's first three jobs after 12 s of short runs, beside a tick of 30 Hz. The first four columns are from one core of a shared 32-core Xeon VM under a load average
of 6, or about 60 for Rust; the runtime's figures there are on its virtual clock. The last two are at the player of a local cluster with five hosts, under a load average of 50 to 90.
The ranges span three runs.

```sh
taskset -c 0 cargo bench -p understudy-guests --bench time_slices
cargo bench -p understudy --bench background_jobs     # on a cluster, through three host deaths
```

| Job | Native | In slices | Longest gap: native | In slices | Loaded: native | Match |
|---|---|---|---|---|---|---|
| C, `qsort` | 2.4 to 2.5 s | 4.2 to 4.7 s | 37 ms | 35 to 36 ms | 37 to 52 ms | 47 to 59 ms |
| C, a loop of four cycles | 2.2 to 2.3 s | 4.0 to 4.1 s | 36 to 38 ms | 35 ms | | |
| CPython | 2.3 to 2.6 s | 6.7 to 6.9 s | 38 to 40 ms | 37 to 41 ms | 40 to 65 ms | 57 to 68 ms |
| Go | 1.9 to 2.1 s | 4.0 to 4.3 s | 43 to 45 ms | 57 to 67 ms | 50 to 63 ms | 68 to 70 ms |
| Node, in a worker | 3.0 to 3.2 s | 3.6 to 3.7 s | 38 to 41 ms | 40 to 44 ms | 42 to 46 ms | 59 to 65 ms |
| Java | 1.7 to 2.8 s | 2.7 to 4.7 s | 38 to 41 ms | 40 to 54 ms | 42 to 48 ms | 47 to 89 ms |
| Rust, on rayon | 3.8 to 5.6 s | 4.7 to 5.2 s | 39 to 58 ms | 36 to 37 ms | 37 to 39 ms | 49 to 61 ms |

With the death of the primary's host within the job, the longest gap was 57 to 94 ms. While its tick is translated, a Java or Node server has about 28 MiB more resident memory.

## Snapshots

| Match; pages that changed | Manifest | Delta | Transfer from the primary | From the backup | Worst |
|---|---|---|---|---|---|
| 32 MiB; 2 MiB | 32 KiB | 2.02 MiB | 3.5 to 9 ms | 4 to 8 ms | 16 ms |
| 256 MiB; 8 MiB | 256 KiB | 8.02 MiB | 18 to 35 ms | 19 to 42 ms | 72 ms |
| 256 MiB; 8 MiB, scattered | 256 KiB | 8.04 MiB | 25 to 42 ms | 29 to 58 ms | 123 ms |

These are all three steps, one after the other and without a network. The ranges span the medians of three runs of
`cargo bench -p understudy-supervisor --bench failover`, on a busy 32-core AMD EPYC VM with
Linux 7.3. There a staging request takes 0.1 to 0.2 ms, and starting a process 2 to 6 ms. A whole snapshot of 256 MiB
between two agents on two shared cores took 0.70 to 0.73 s. [Performance](../docs/performance.md#t11-memory) has the memory
per replica of the 32 MiB match. For the 256 MiB match, the runtime's own memory was 1.4 to 1.7 MiB in this benchmark.

## Claims at the arbiter

`measure claims` makes bursts of claims over TLS, on top of the requests of normal play. The figures are the ms from when a claim is due until it has won:
the median (range) of several runs, each of which pools about six bursts. They are from etcd 3.4.23 on AMD EPYC VMs with a fast fsync, and from the `dev`
profile. The VMs were shared, which causes much of the range. The records had two members.

```sh
cargo run -p understudy-arbiter --example measure -- claims --stop none,follower,leader
cargo run -p understudy-arbiter --example measure -- claims --clients 24 --claims 300 --matches 300 --spread 5
# For running clusters, add --credentials DIR and one --etcd URLS for each shard. See --help for --builtin and the other measurements.
```

With a VM for each member and one for all clients, 2 ms apart:

| Claims, hosts | etcd | Runs | p50 | p99 |
|---|---|---|---|---|
| 300, 24 | One cluster, 8 cores a member | 7 | 24 | 31 (24 to 53) |
| 6,000, 380 | One cluster, 8 cores a member | 7 | 140 | 415 (234 to 837) |
| 6,000, 380, among 12,000 matches instead of 60,000 | One cluster, 4 cores a member | 3 | 187 | 355 (339 to 562) |
| | Two shards | 3 | 106 | 236 (193 to 244) |
| | Four shards | 3 | 89 | 147 (141 to 164) |

On one VM of 8 cores, with two for each member and two for all clients. The built-in arbiter shares all eight with its clients. A stopped member stops 50 ms before the first claim.

| Claims, hosts | Arbiter | Runs | p50 | p99 |
|---|---|---|---|---|
| 300, 24 | Built-in | 7 | 5 | 8 (7 to 23) |
| | etcd | 7 | 18 | 37 (24 to 76) |
| | etcd, the leader stopped | 7 | 96 | 128 (116 to 165) |
| 6,000, 380 | Built-in | 3 | 104 | 145 (138 to 251) |
| | etcd | 7 | 304 | 584 (333 to 1,200) |
| | etcd, a follower stopped | 7 | 260 | 442 (293 to 964) |
| | etcd, the leader stopped | 7 | 298 | 697 (412 to 1,300) |

With four members in each record and 12,000 matches, on a VM of 4 cores for each member and one of 8 for all 380 clients. Each figure is one run.
The clients' VM adds to the tail: in one run, 150 claims alone had a p50 of 23 and a p99 of 109.

| Options | Shards | p50 | p99 |
|---|---|---|---|
| `--claims 3000`: the takeovers after the loss of a rack | 1 | 95, 238, 115 | 220, 524, 238 |
| | 4 | 48, 48, 80 | 101, 179, 260 |
| `--claims 150 --repairs 12000`: a host fails during the repairs that follow | 4 | 29, 66, 61 | 55, 253, 170 |

A slow disk dominates all of this. With 10 ms added to each fsync, the 300 claims took 90 ms at the median.

## Calibration of the fleet simulator

The limits were fitted to [40 VMs](fleet-with-quorums.md) with 50 primaries each, before the early takeover. The figures are the ms of the matches that lost their primary with a rack.

| | p50 | p99 |
|---|---|---|
| The VMs, two failures | 116, 137 | 171, 223 |
| No limits | 73, 80 | 95, 104 |
| `--free-core-count 1 --event-microseconds 58`, six failures | 91 to 148 | 127 to 190 |

That is a fit, not a prediction. The table of [the manual](../docs/simulator.md#rack-losses-in-a-fleet) has about a third of that CPU time for each match, as an estimate for dedicated hosts, so expect 50 to 100 ms more on such VMs.
The model does not reproduce their false takeovers, which come from single cores and from the network: it had under 0.1 a second, and the VMs had 1 to 4.

## Outbound connections, before release 0.2.0

`cargo bench -p understudy --bench outbound` measures at the backend, for one program as a plain process and as a match. The ranges are
of three alternating runs in the dev profile, with all processes on one overloaded 32-core AMD EPYC VM.

| | Direct | Through the gateway |
|---|---|---|
| Round trip of 100 bytes, back to back; p50 and p99 | Below 0.1 ms; 0.2 ms | 0.5 to 0.7 ms; 2.6 to 3.7 ms |
| The same every 23 ms | 0.1 to 0.2 ms; 0.4 to 1.9 ms | 1.1 to 1.3 ms; 2.8 to 4.5 ms |
| The same every 1.5 s; p50 and the maximum of 10 | 0.1 ms; 0.2 to 1.1 ms | 1.5 to 2.3 ms; 2.2 to 7.4 ms |
| To the program | 958 to 2,255 MiB/s | 53 to 56 MiB/s |
| From the program | 1,540 to 1,734 MiB/s | 108 to 145 MiB/s |

On a network, a request also takes one round trip between the members and one between the primary and the gateway. All connections of a match
share the [rate limit of a session](../docs/protocol.md#limits), which allows about 55 MiB/s to the program, and one window of 256 KiB each way.
Connections get that window in turn, and each can send 4 KiB without waiting for it.
While players send inputs, a response waits for their [batch](../docs/architecture.md#input-batching). A 30 Hz Python server with a busy player took 1.3 to
5.2 ms for a round trip once a second. The first after a quiet minute can wait for the next tick, and took 2 to 22 ms.

With 300 idle matches, the gateway used 14 KiB for each and 0.1 cores in all. After its silent death they had connected again through another
within 4.9 to 7.4 s, and after a stop by two signals within 0.4 s.

## Redis through the proxy, before release 0.2.0

`redis-benchmark -t set,get` through the proxy measures Redis 7 as a protected match on three local hosts. The ranges span three runs of a
`dev` build over loopback, on a saturated 32-core AMD EPYC VM.

| Options | SET per second | GET per second | Median latency of SET |
|---|---|---|---|
| `-c 1` | 870 to 1,470 | 1,270 to 1,610 | 0.5 ms |
| `-c 50` | 12,000 to 19,300 | 15,200 to 20,200 | 1.7 to 3.2 ms |
| `-c 50 -P 32` | 170,000 to 381,000 | 239,000 to 644,000 | 3.5 to 8.6 ms |
| `-c 20 -k 0`, a session per request | 3,530 to 6,240 | 3,580 to 6,370 | 2.9 to 4.7 ms |
| `-c 4 -d 200000` | 290 to 550 | 760 to 1,330 | 6.5 to 9.6 ms |

Redis needs `--protected-mode no`, because players do not have loopback addresses.

In simulation with 5% loss and a round trip of 150 ms, a 30 Hz update arrives late by 0 ms at the median,
182 ms at p95 and 216 ms at p99 (`cargo test -p understudy-core recovers_a_lost -- --nocapture`).

## The virtual kernel, before release 0.2.0

`cargo bench -p understudy-kernel` on a busy 32-core AMD EPYC VM, median of 9 rounds, without the cost of trapping the syscall.
The syscalls allocate nothing. These times are with warm caches; a running match pays about twice as much.

| Operation | Time |
|---|---|
| Queueing a 32-byte input and `recvfrom` | 192 ns |
| `sendto`, 400 bytes | 143 ns |
| `pselect6`, one descriptor | 103 ns |
| `epoll_wait`, one ready descriptor among 1 or 10,001 | 66 ns, 74 ns |
| Encoding and decoding the state with 64 players (3,018 bytes) | 31 µs |
| The same after opening 200 host files (24,038 bytes) | 136 µs |

## Syscalls of the runtime, before release 0.2.0

Measured on one core of a shared 32-core AMD EPYC VM with Linux 7.3, under a load average of 30 to 50. The ranges span
six runs.

```sh
taskset -c 0 cargo bench -p understudy-runtime --bench call_costs
```

| Operation | Runtime | Native |
|---|---|---|
| `getppid` at a patched site | 0.23 to 0.42 µs | 0.15 to 0.20 µs |
| `getppid` at a site that traps | 1.6 to 2.4 µs | 0.15 to 0.23 µs |
| `write` to `/dev/null` | 0.25 to 0.39 µs | 0.19 to 0.24 µs |
| `clock_gettime` | 11 to 17 ns | 24 to 30 ns |
| A futex round trip between two threads | 1.1 to 1.3 µs | 4.2 to 5.7 µs |
| A step with one sleep, both processes | 6 to 10 µs | |
| The same with generated code, as in Node or Java | 35 to 52 µs | |
