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

## An idle host, measured

Real agents and etcd on four cores, for 20 s or 10 s, one run each. 100 agents with the default timeout saturate those cores, so 400 were not tried.

| Hosts | Failure timeout | Partners | TCP connections | CPU of the agent | etcd requests a second, without status probes |
|---|---|---|---|---|---|
| 10 | 100 ms | 9 | 21 | 3.0% | 3.2 |
| 36 | 100 ms | 35 | 73 | 4.5% | 1.9 |
| 100 | 100 ms | 33 | 65 to 69 | Saturated | |
| 100 | 500 ms | | | 2.5% | 1.2 |
