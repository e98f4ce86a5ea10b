# Cells and placement

All figures are simulated: `cargo test -p understudy-core --test membership -- --nocapture`. The placement
simulation runs the production code with ideal detection and 150 matches a host, on one seed unless stated.

## Problem

Heartbeats and links per host must not grow with the fleet. After a takeover the backup seeds the spare,
so all three hosts of a match must already be partners, through any number of failovers. Random partner
sets lack that: among 400 hosts with 32 partners each, two partners of one host are partners of each other
8% of the time. Overlapping windows on a ring let a match wander out of range. Only cliques are closed.

## Cells

Hosts are assigned by rendezvous hashing of their names, with at most 48 hosts in a cell and each rack
spread as evenly as possible. A cell that is full is skipped.

| Fleet | Cells | Sizes | Hosts of one rack in a cell | Others moved when a host is removed, mean (maximum) |
|---|---|---|---|---|
| 400 in 20 racks | 12 | 29 to 37 | 2 | 0.84 (4) |
| 1,000 in 50 racks | 32 | 23 to 39 | 1 | 0.50 (3) |

The number of cells follows the series 1, 2, 3, 4, 6, 8, 12, 16, so it rarely changes. When it does, many
hosts move: 157 of 480 for the 481st host. Their running matches keep their old peers watched, which can
about double heartbeats until those matches end. Dealing sorted hosts round robin would give equal sizes,
but one insertion would move every later host; it was not built.

Dead hosts keep their positions, so a rack loss moves no survivor while repairs run. Only when over a
quarter of the fleet has no liveness record are cells formed from live hosts. A timer per dead host was
rejected, because agents that start at different times would disagree about it.

## Choosing a host

The first version took the least utilized of 2 hosts (4 for a primary), drawn by free room. With fresh loads
it balanced within 2%. But every survivor of a failure ranks the same outdated loads, and a rank turns a
difference of one replica into anything from no share to a double share. The host that receives the most
snapshots decides the freeze.

Burst: one of 25 hosts dies and no spares exist; the most backups on one survivor, over 10 seeds (mean 12.5).
Stale: 400 hosts all accept starts, from loads up to 43 s old. Imbalance is the largest distance from the mean.

| Rule | Burst | Stale: imbalance of replicas / primaries |
|---|---|---|
| Least utilized of 2, or 4 for a primary | 24 to 31 | 9.0% / 20.7% |
| Fewer own recent choices first | 18 to 23 | 9.3% / 24.0% |
| Random factor of up to 20% on utilization, 2 samples | 19 to 26 | 6.7% / 11.3% |
| **Both (chosen)** | 17 to 22 | 6.0% / 10.7% |
| Both, with 50% and 4 samples for primaries | 17 to 22 | 6.3% / 15.3% |

More samples made stale choices worse, which I had guessed the other way round. With the chosen rule replicas
are within 2.3% of the mean at 4 hosts, 2.7% at 25, 3.7% at 400 with one entry host, and 4.7% at 1,000 with ten.
Primaries alone can exceed 10%, which is left to rebalancing. After a rack loss the busiest survivor
receives 33 backups at 400 hosts and 21 at 1,000.

A repair looks only at the cell unless that has no ideal host. A choice of a primary scans the host list.

## Rebalancing

A primary moves only by handing over to its backup, so an empty host must first receive backups. The first
version named the empty host both as successor and as the target for the new backup, which no match can satisfy:
in a 4-host cluster it never got a primary. Successors are now outside the rack of the target. Refilling a
host to 200 replicas takes 285 moves, ends within 5% of the mean, and then stops.

## Reading the host list

The arbiter client has no watch, and a filtered range still makes etcd visit every key. So the poll interval is 25 ms
per host (at least 0.5 s), which holds the fleet at 40 list requests a second, plus 10 for liveness. At 400
hosts that is 10 s, too slow for a new host, so a host also sends its record in heartbeats until the receiver
watches it. The load on a real etcd at 400 and 1,000 hosts is not measured.

## Primaries in the cell of the entry agent

With primaries drawn from the whole fleet, each entry agent ends up with an API connection to every host, and chooses from loads that are
up to 43 s old. So an agent now keeps a new match in its cell, unless the latest liveness records show that cell 2% above the mean.
That alone failed with one entry host: its cell received three seconds of all starts before any record showed it, and ended 19% above the
mean. So an agent keeps at most 5 a second.

| Hosts, entry hosts | Imbalance of replicas / primaries | Before |
|---|---|---|
| 400, 1 | 4.7% / 6.0% | 3.7% |
| 400, 30 | 8.0% / 10.7% | Not run |
| 400, 100 | 6.3% / 8.0% | Not run |
| 400, 400 | 4.3% / 6.0% | 6.0% / 10.7% |
| 1,000, 10 | 4.7% / 6.0% | 4.7% |

## Why 400 real hosts were unbalanced

The real run had 277 of 400 hosts within 10%, where the table above predicts all. The simulation spread the scans of the liveness records
evenly over their 40 s period. Real agents start together and scan together. A cell that was 2% above the mean then sent away almost all its starts
for 40 s of a 92 s ramp, and rebalancing, which stays within a cell, saw nothing wrong. `workload.rs` now has the timing of the agent: scans within
10 s of each other, records of 0 to 3 s, heartbeats every 100 ms, the default capacity, and 110 load processes with 3 or 4 entry hosts.
I did not have the loads of the real run by cell, so the evidence is that the simulation now gives the same picture.

| 400 hosts, 60,000 starts, four seeds | Primaries on 96% of the hosts | Hosts within 10% | Means of the cells | Starts in another cell |
|---|---|---|---|---|
| Real | 128 to 175 | 277 | | |
| Former rule, best seed | 124 to 169 | 259 | 127 to 165 | 33% |
| Former rule, worst seed | 109 to 181 | 15 | 112 to 178 | 23% |
| **Shares of the excess** | All within 2.0% to 4.7% | 400 | | 0.5% to 11% |

The changes, in the order in which they were measured:

- **An agent sends away only its share of the excess of its cell.** It estimates the share from its requests and the new primaries that heartbeats show.
  The correction of a period is then the measured error, whatever the phases. An agent with far more than an even share uses a round robin over
  the cells, which needs no current loads. With 100 entry hosts of 900 and 12 matches a host, the cells went from 6.0 to 20.2 to 11.8 to 12.4.
- That failed with 300 entry hosts of 400 (cells of 128 to 158): cells with few entry hosts spread their starts, and those with many kept theirs.
  Now all agents use the round robin once a scan shows an unbalanced cell during fast growth, which gives 1.3%. A threshold of 4% also caught even
  requests and sent 27% to 59% of their starts to other cells, so it is 7%.
- A round robin for every start would be simpler, and gave cells of 149.8 to 150.3 with 100 entry hosts. I rejected it because every agent would have
  a connection to every cell. The price: 700 entry hosts that fill 900 hosts in 17 s, before most have scanned, leave cells of 10.5 to 13.4.
- **A delegate in the other cell chooses the host,** so every choice of a host has current loads. That allows the least loaded of four without a random factor:
  889 to 896 of 900 hosts have 11 to 13 primaries before any move, against 778 to 788. Spares, and backups in the 3 s after a failure, keep the former rule.

One local run of the former code put 8 of 8 concurrent starts on one of 5 hosts, and I could not repeat it. One cause exists in the simulation: an agent that avoids all its
partners, because it has not heard them yet or they seem unstable, chose only itself. A choice of a primary now ignores avoidance that covers most partners.

Matches do not move between cells. It would take two migrations and a new spare for each, with members in different cells in between.

## Rebalancing at 12 matches a host, and amid pauses

At a mean of 12, 10% is one replica, and the former minimum difference of 4 left 55 of 900 hosts outside. I lowered it to 2, and the rebalancer
oscillated: all partners of a host that lacked two replicas sent one each. A host must now be unbalanced for 10 s, and its balanced partners act with a probability
that fills half the deficit in one interval. The two were not measured separately.

| 900 hosts, two seeds | Within 10% after 60 s | Moves | Further moves with 50 short matches a second |
|---|---|---|---|
| Former placement and rebalancer | 844 to 846 | 323 to 348 | 6 a second |
| Minimum difference of 2 | 898 to 900 | 195 to 307 | 62 to 77 a second |
| **And the delay and the probability** | 900 | 25 | At most 0.1 a second |

Every failure delayed rebalancing by 30 s, so a cell with more frequent pauses never rebalanced. The delay now ends 5 s after a paused host answers. At 150 matches a host,
a refill takes about 430 moves, and a cell of 40 keeps up with a pause every 40 s but not every 25 s. I left the rate of moves alone, since each is a freeze.

With two hosts to refill, one received the primaries and the other their backups. Up to 36 matches then shared one pair of hosts (mean 8), and
the survivor of that pair seeds them all. The least loaded of four partners as the target gave 31, and a uniformly random one gives 18.

Real agents: 60 in two cells on four cores, a failure timeout of 1 s, and 720 idle matches started at 20 a second. One run each.

| Run | Hosts with 11 to 13 primaries and 22 to 26 replicas |
|---|---|
| Former code, 3 entry hosts | 57, after 53 moves |
| 3 entry hosts | All, within 15 s of the last start, after 3 moves |
| 60 entry hosts | All, within 15 s of the last start |
| Then a pause of another host every 12 s, eight times | Each paused host after 40 to 85 s; all 40 s after the last pause |

In the last run a host was also stopped while it was being refilled. The two moves to it were withdrawn, and all matches were protected 6 s later.

## An idle host, measured

Real agents and etcd on four cores, for 20 s or 10 s, one run each. 100 agents with the default timeout saturate those cores, so 400 were not tried.

| Hosts | Failure timeout | Partners | TCP connections | CPU of the agent | etcd requests a second, without status probes |
|---|---|---|---|---|---|
| 10 | 100 ms | 9 | 21 | 3.0% | 3.2 |
| 36 | 100 ms | 35 | 73 | 4.5% | 1.9 |
| 100 | 100 ms | 33 | 65 to 69 | Saturated | |
| 100 | 500 ms | | | 2.5% | 1.2 |

## Balance with real agents

`cargo bench -p understudy --bench balance` on six cores: real agents, three etcd members, idle matches and a failure timeout of 2 s. One run each, with 59 to 92 starts
a second, 40 s of churn and racks of up to 3 hosts. Each percentage is the largest distance of any host from the mean, in primaries or in replicas.

| Hosts (cells), matches a host, entry agents | After the starts | Churn a second: samples with all within 10%, worst | Survivors 15 s after a rack failure | All within 10% after its return |
|---|---|---|---|---|
| 50 (2), 50, 50 | 4.0% | 20: 18 of 18, 7.6% | 10.9% | 66 s |
| 50 (2), 50, 30 | 2.0% | 20: 19 of 19, 7.9% | 10.0% | 68 s |
| 50 (2), 50, 1, `--continuous-churn` | 2.0% | 20: 19 of 19, 5.5% | 5.7% | 24 s |
| 50 (2), 40, 50 | 5.0% | 20: 16 of 19, **12.4%** | 17.5% | 63 s |
| 81 (3), 12, 81 | **25%**; 8.3% after 18 s | 1: 4 of 20, **16.7%** | 20.4% | 45 s |

The last row resembles the 900 hosts, which were listed under churn at most 31 s after a rack failure, when that rack still had 0 to 4 replicas a host. Here 51 of 78 survivors were within 10% at such
a time, and all 81 hosts later. At 12 matches a host, two ends in a row exceed 10%, whatever placement does.

I guessed that the least loaded of eight hosts instead of four would remove the misses under churn at 40 matches. In the simulation, over three seeds, the worst sample was 10.0% to 12.5% against 10.0%,
so placement is unchanged.

100 hosts saturated the six cores during the starts. So did 50 hosts with 80 matches each, which were within 1.2% after their starts. I ended both runs. In the second, shards took 29% of the CPU,
workers 24%, the memory monitor 16% and heartbeats 12%.

## One wrong scan of the liveness records

A resumed etcd leader can revoke the records of running agents (`scale.md`), and an agent that scanned then formed other cells. Now a host counts as dead for cells only after two scans 9 s apart.
An agent that misses over a quarter of the records scans again after those 9 s, instead of up to 90 s later. The cost is that cells re-form 9 s later after a real mass failure, also for an agent that starts then.
One scan still keeps an agent from choosing a host of another cell, which is the safe error.
