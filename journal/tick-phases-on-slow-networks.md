# Larger tick phases where round trips are long

## Problem

With [follower sets](follower-sets.md) and [timeouts that follow jitter](late-answers.md), a host among 40 busy VMs sent 23,700 packets a second instead of 30,400. About 3.3 a tick were still for replication, against 1.9 among local agents.
Its shards took 19% of the cores instead of 20%, and the gaps without a fault did not shrink.

The logs suggest that the sets were scattered. False takeovers had moved about a fifth of the matches before the measurement. The hosts had started 14 to 333 primaries each, so balance probably overruled many sets.
A design that needs equal followers is weakest on exactly the fleet that needs it most.

## Options

| Option | Verdict |
|---|---|
| Follow the sets despite uneven load | Not built. It does nothing against takeovers, and the rebalancer would undo it |
| Defer the lazy follower that the group does not share | Not built. It saves at most 1.3 datagrams for a match with one foreign follower |
| **A phase may cost half a round trip, between 1 and 6 ms** | Chosen. With about 60 matches in a phase, every host gets shared datagrams, however the followers are placed |

The bound of 1 ms protects T7, and still holds up to a round trip of 2 ms. The round trip is the mean of 256 samples, so one stall moves no phase.
The number of replicas in a flush grows by the same factor, and due replicas advance in the order of their groups.

## Figures

A release build ran 780 `small` matches on 13 hosts of one shard, with [`jitter.c`](probes/jitter.c) at 2.5 ms, on a VM of 32 AMD EPYC cores. Each run had one cluster with sets and one without, side by side, and the variants alternated.
Figures are for one match and tick, and datagrams include the two of the player and about 0.8 heartbeats. The build lacked the order by groups.

| Phases | Datagrams with sets | Without | Shards with sets, µs | Without | Input to update with sets, p50 in ms | Stolen CPU, s |
|---|---|---|---|---|---|---|
| 1 ms | 4.75, 4.62, 4.60 | 5.20, 5.04, 5.21 | 197, 200, 196 | 202, 209, 209 | 34 to 38 | 50, 45, 6 |
| Half a round trip | 3.96, 4.12, 4.04 | 4.49, 4.19, 4.11 | 167, 175, 184 | 200, 180, 188 | 43, 37, 45 | 113, 13, 100 |

So large phases without sets need fewer datagrams than sets alone. **Their cost in latency is not settled.** It was about 2 ms in the run with little stolen CPU.
The other two had a p99 of 120 to 250 ms against 71 to 106, and the first had 367 takeovers without a fault, against at most 34. I attribute that to the hypervisor, but bursts of 60 processes may have a share in it.
