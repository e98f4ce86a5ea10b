# The quorum protocol on 40 machines

## The question

Do real stalls and links cause false takeovers, or freezes over 3 s under constant pauses? The previous protocol had both on 40 VMs
([fleet-with-replay.md](fleet-with-replay.md)), and the simulator predicted neither.

One machine cannot answer it. Its 40 agents stall together, so no host sees another one stall, and they share no link with their copies.
The smallest cluster is 40 hosts: one cell, in 20 racks, as each cell of a large fleet has. Release 0.2.0 runs on the same VMs.

## A second question

Do four etcd clusters take 3,000 claims within T4, and do the repairs that follow delay a takeover? On one shared machine, equal runs differed by a factor of five.
The smallest cluster is 12 members and one machine for the clients.

The second run asks the first question again, after the early takeover and the deferred follower have changed detection and CPU. It also asks how many matches a host of 4 cores carries, which sizes the run on 400 hosts.

## Results

Each run had 1,744 `small` and 256 `skewed` matches on hosts of 4 cores, and lasted 290 s. The figures are the p50 and p99 in ms of the matches that lost their primary. `docs/performance.md` has more on the second cluster.

| Cluster; stolen CPU of the median host | Build | Host | Rack | With the leader | Rack under pauses | Two racks | Zone | False takeovers | Slow hand-overs |
|---|---|---|---|---|---|---|---|---|---|
| First; 3% | `51ed5427` | 129, 537 | 116, 171 | 299, 443 | 136, 223 | 158, 1,249 | 869, 1,490 | 300 | 2,899 |
| | Release, all affected matches | 116, 381 | 163, 474 | 195, 311 | 81, 222 | 3 lost | 339 lost | 1,196 | |
| Second; 12% | `0311c8e3` | 169, 277 | 152, 616 | 321, 526 | 166, 369 | 157, 425 | 260, 1,412 | 1,145 | 876 |
| | Release | 184, 426 | 217, 740 | 298, 653 | 103, 569 | 6 lost | 249 lost | 1,780 | |
| | `0311c8e3`, timeout of 80 ms | 202, 606 | 161, 465 | 312, 511 | 173, 264 | 205, 1,304 | 253, 1,392 | 364 | 972 |

**Yes, real stalls and links cause false takeovers:** one to four a second among 2,000 matches, and fewer than in the release. A timeout of 80 ms had a third as many, and freezes within the noise of the default's.
The clusters differed more than the builds, so **no gain of the early takeover or of the deferred follower shows here.** The agent took 0.66 and 0.64 cores.
Whole machines seldom stalled: 0.06 and 0.5 times a minute for 40 ms. I infer that the noise is single stolen cores and the tunnel.

**Pauses alone, or with one rack, froze no match for 3 s.** 14 freezes in the three runs took 3.1 to 3.3 s. In each, a zone or two racks had killed two members, and the two survivors were the hosts of two successive pauses.
P5 needs a running seal quorum, so no promise is broken, but the checker of the benchmark does not know that. The p99 of 1.2 to 1.5 s fits one such pause, whose last second follows the failure.

A takeover after a rack, on the first cluster: the verdict at 52 to 58 ms, the claim stored 18 to 50 ms later, and the first output after 25 to 30 more.
The tick phase comes on top. Without the leader, the claim was stored at 269 ms. The floor on these VMs is their control, 49 and 92 ms at p99.

## Slow hosts handed matches to each other

After the zone, the survivors were near saturation, and made 2,600 hand-overs for slowness in 50 s. A starved rehearsal on one machine had 19,000 takeovers among 300 matches, the sampled ones all hand-overs, and etcd had no leader for minutes.
A primary avoided only a successor whose CPU counted as saturated, and the rebalancer refilled the slowest host.

| Option | Verdict |
|---|---|
| A match remembers the members that were slow | It still visits all four. Not built |
| A slow primary makes its shard count as saturated | That also ends fourth members and refuses starts. Not built |
| **A host announces for 10 s that it has had a slow primary** | Chosen. It then gets no hand-over for slowness and no move. In the simulator, 8 matches on 4 starved hosts had 10 to 14 takeovers in 12 s, instead of 39 to 48 |

The second cluster had 370 such hand-overs after the zone, although it was noisier. A host that is slow now and then still loses its primaries every 10 s.

## Capacity

With 150 `small` primaries a host, one player each and `--io drain`, the hosts were 84% busy. 6,000 starts took 138 s. No promise was violated in 130 s with pauses and two racks, one after the other.
But a rack took 339 ms at the median and 977 at p99, its copies 35 and 43 s, and there were 2,244 false takeovers. So 400 such VMs cannot show T4 with 60,000 matches. They need 50 a host and larger racks.

## What failed

- A rehearsal in one session got 2.5 cores, since Linux shares the CPU among sessions first. Each daemon now has its own.
- The first script resumed the stopped etcd leader. That member was 30,000 entries behind 108 s later, so the election after the zone took 0.7 s. This explains the 869 ms. I did not find why etcd 3.4.23 lagged.
- Restarting it instead failed once on a port that was still bound. In the default run of `0311c8e3`, the zone's etcd member was therefore dead already, and that failure had no election.
- On the first cluster I killed the agents before the load had collected their reports, so those runs lack most matches that lost only a follower. The counts of takeovers are from the logs.
- Six of eight load machines of the first control waited for a bot that never got an update, probably after a lost join. Its p99 is from the remaining recordings. Bots now join again.

## Left

- The rebalancer logged 12,000 to 14,000 reconfigurations in each run, as in the release, mostly to refill paused hosts. Each move of a primary is a short freeze.
- A start took 5 to 10 s at p99, against 3 to 4 s in the release. It probably waits for a copy that is queued behind repairs.
- After a zone, all copies were back in 33 s once, after its return, and twice not within 40 s. The hosts were above the 60% at which they refuse fourth members.
