# etcd in a rack failure

## Problem

On 400 hosts a rack failure had a p99 of 1.0 s, and 1.5 and 2.5 s with the etcd leader (`scale.md`). `measure rack-loss 900 6000`
reproduces it over TLS, with liveness renewals, host polls and churn. Each member had two cores and all clients shared two, which
they saturated. Compilers ran on the same cores at the lowest priority, and identical trials differ by a factor of two or more.

## What reaches etcd in the first 2 s

| Source | Before | Now |
|---|---|---|
| The read and the claim of each match | Four requests or more a host, since the first call of each kind left alone | Collected into fewer |
| Status and history | Up to four calls a match, in the queue of the claims, from 0.2 s. Also for each lost spare | 2 to 5 s later on 900 hosts, in one round a host |
| Locate requests | Every player of a frozen match asks two agents each 0.2 s from 1.5 s, in the queue of the claims | Own queue, paced by latency |
| Status probes after a change of member | Three a client, at once | 2 to 4 s later |
| Liveness renewals, host polls | 650 requests a second on 900 hosts | Wait up to 1 s for the claims of their host |
| Candidates | Read only after 400 ms without their seeder | Unchanged |
| Spares | Nothing | |

## Cause

A request costs etcd about 0.7 ms of CPU, summed over the members, and all went to the leader. A slow burst drew further requests:
without the leader, 6,000 claims took 19,000 to 46,000. In the first run etcd had 13 elections in three minutes, and I ended it.

The guess of TLS handshakes is not needed: probes keep a connection to every member, and the slowdown reproduces with those open.
The cause of the 1.7 s on real hosts is not proven. Locate reads fit it, since they start at 1.5 s and write nothing, but the
benchmark has none. A delayed first packet cannot be tested on loopback.

## Result (`4fc9011`)

Three alternating runs of three trials with 900 clients; median (range). "Before" is the client of `4d6e12a` with a status written
0.2 s after each claim and a history after every second one. "After" has no statuses, which flatters the trials that exceed 2 s.

| Stopped | Client | p50, ms | p99, ms | Requests |
|---|---|---|---|---|
| No member | Before | 1,469 | 2,019 (1,643 to 5,050) | 12,400 |
| | After | 705 | 1,124 (682 to 3,090) | 4,700 |
| | After, `GOGC=400` | 522 | 794 (528 to 1,667) | 3,800 |
| A follower | Before | 1,324 | 1,690 (1,325 to 1,905) | 12,400 |
| | After | 518 | 1,167 (1,085 to 3,024) | 4,900 |
| | After, `GOGC=400` | 488 | 1,023 (857 to 1,943) | 4,300 |
| The leader | Before | 2,852 | 3,607 (2,283 to 8,188) | 23,100 |
| | After | 1,036 | 1,460 (1,097 to 3,070) | 7,800 |
| | After, `GOGC=400` | 893 | 1,284 (970 to 2,237) | 6,500 |

With 380 clients, one run each, the p99 went from 762 to 601, from 771 to 801, and from 1,457 to 854.

## Each change by itself

Median p99 of three to five alternating trials, with one change switched off. The differences are no larger than the noise.

| Change | Stopped | With | Without |
|---|---|---|---|
| Reads on suspicion wait 25 ms | The leader | 1,738 (p50 916) | 1,783 (p50 1,347) |
| A batch after a slow one collects calls | No member | 1,132 | 1,685 |
| Liveness and polls yield | No member | 808 | 1,587 |
| A batch is formed again after an election | The leader | 1,738 (1,018 to 2,504) | 1,375 (1,192 to 2,180) |
| A resend to a faster member after 250 ms | A follower | 1,037 | 1,005 |

The last two show no gain here. I kept them by reasoning: one saves a round trip, and the other halves the wait for a lost follower
when etcd is idle. The home members were not measured alone. The old client without statuses, in one run, took 2,290 with no member
stopped and 6,083 without the leader, so delaying statuses alone would not have sufficed.

## Trade-offs

- **Home members** reverse the choice of the leader in `arbiter-client.md`, where the members shared their cores. A lost follower now
  delays one call of a third of the clients by 250 ms or more, where it cost nothing.
- **The delay of statuses follows the host count,** not the observed latency. A host whose claims won early sees no overload, and
  would write while others wait.
- `--experimental-warning-apply-duration=2s` stops etcd from logging each slow read. One run had a p99 of 609 to 866, against 538
  to 2,062 in the run before it. That is too little to recommend it.
- `LocalEtcd` had P-384 keys, and handshakes took half of etcd's CPU while clients connected. It now has P-256, so the figures for
  a fleet start in `arbiter-client.md` are pessimistic.
