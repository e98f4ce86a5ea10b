# Shards that are always late

## Problem

On [400 overloaded hosts](where-the-time-goes.md#the-promises), about 500 gaps lasted until a takeover 2.25 to 2.75 s later, and one match went through 17 epochs in 16 s without output.
The logs named no trigger, so the agent now [logs and counts it](../docs/operations.md#takeover-triggers). That run could not be repeated, so **the causes below are those of reproductions with the same symptoms.**

The only player of a match reports a silence from 1 s on, and counts after 1.3 s more. Its follower acts on that only if nothing waits for a commit. So the primary ran no steps, or had committed them and sent nothing.

## The model

The simulator had no such gap. Its limit on CPU was a queue of events, and a replica advanced when it got a message. A real shard reads all sockets and then advances all replicas, so a busy one acts on messages that are a whole **turn** old.
`Fault::OverloadShard` models that, with heartbeats on time. With turns of 70 ms on all four hosts, a match sent **nothing for as long as the load lasted**, and its player caused one takeover after another.

## The missing rule

The protocol treated each call that was more than 40 ms late as a pause, and assumed a prompt call after it. The rule is that **a late replica must still make progress on each exchange.** Six places broke it.

| | What happened | Now |
|---|---|---|
| 1 | Each late call voided the leases and stopped the appends until a further answer, which arrived with the next late call | Only a delay that could cause a takeover does that, and not again before the answers have been used. A stopped clock always does |
| 2 | Each late call restarted every timeout, which delayed the verdict on a dead host | Once between two messages |
| 3 | A follower that advanced 300 ms after it had read its socket found the primary silent. With two members it claimed alone, and as a slow primary it was deposed in turn | It reads once more, which costs 2 ms |
| 4 | The answer to a poll expired after 40 ms, before any update saw it, so nobody claimed | Its validity begins with the first update |
| 5 | A lease covered the round trip, but not the waits of both shards, so it had expired when it was needed | It is twice the shorter of the last two response times, up to 1 s |
| 6 | After 900 ms of a takeover, a read was queued behind the claim, and the change of the members then waited for that read | No such read while a request is in flight |

One match with four members and one player, under a load of 16 s. Each cell is the longest gap of ten seeds in ms, with the most takeovers in one run.

| Without | Turns of 70 ms | The same, and the primary and a follower die | The same, and two followers die | Two die; turns of 300 ms on one survivor | Two die; the arbiter takes 1.2 s |
|---|---|---|---|---|---|
| All six | 16,054; 8 | 16,047; 1 | 4,754; 3 | 16,055; 9 | 6,076; 2 |
| 1 | **3,884**; 6 | **4,313**; 4 | **2,048**; 2 | 2,603; 1 | 2,482; 1 |
| 2 | 1,814; 6 | **2,074**; 3 | 930; 2 | 2,603; 1 | 2,482; 1 |
| 3 | 1,617; 6 | 1,322; 4 | 1,110; 2 | **6,166; 11** | 2,481; 1 |
| 4 | 1,617; 6 | **16,041**; 1 | 1,110; 2 | 2,603; 1 | 2,482; 1 |
| 5 | **7,413**; 7 | **4,219**; 4 | 1,175; 2 | **15,860**; 5 | 2,482; 1 |
| 6 | 1,617; 6 | 1,322; 3 | 1,110; 2 | 2,603; 1 | **6,076**; 2 |
| None | 1,617; 6 | 1,322; 3 | 1,110; 2 | 2,603; 1 | 2,482; 1 |

Rules 1 and 5 explain takeovers by players: the first column had 40 in all without the six, and none with them. Rule 3 explains epochs that alternate between two hosts.
The other takeovers are hand-overs for slowness, since a host without a primary does not know that it is slow. A takeover takes about 20 turns.

A fleet of 20 hosts and 800 matches loses a zone. Each row is one run of
`understudy-sim fleet --host-count 20 --matches-per-host 40 --profile small --failure zone --shard-wait-microseconds 5000 --stolen-percent 15`, with p50, p99 and maximum in ms.

| `--advance-microseconds`, `--arbiter-delay-milliseconds` | Rules | No fault | Lost their primary | Lost only followers | Further takeovers |
|---|---|---|---|---|---|
| 200, 0 | Without | 794, 1,640, 2,358 | 1,420, 3,805, 4,395 | 1,021, 2,419, 5,889 | 12 by players |
| | With | 335, 546, 606 | 846, 1,223, 1,374 | 305, 651, 802 | 0 |
| 100, 700 | Without | 306, 641, 783 | 2,047, 5,556, 5,731 | 609, 1,762, 1,852 | 47 for lack of a quorum, 1 by a player |
| | With | 176, 308, 360 | 1,828, 2,972, 2,998 | 167, 1,559, 1,650 | 0 |

## With real agents

`understudy bench steady --hosts 5 --shards 1 --matches 150 --profile small --players 1 --io drain --duration 35` ran with debug builds, on a machine whose load average was over 100.
For 20 s, the shard thread of each agent was in a cgroup of its own with 2.5 ms of CPU in about 70 ms. The builds alternated, and P1 to P4 held in each run.

| Build | Gaps over 3 s | Longest gap in s | Median of the longest gaps | Takeovers by players | Hand-overs for slowness |
|---|---|---|---|---|---|
| Before | 29, 17, 19 | 3.9, 5.1, 4.0 | 1.7, 1.6, 1.7 | 29, 23, 22 | 113, 134, 120 |
| The six rules | 9, 0, 0 | 4.1, 2.7, 2.6 | 1.8, 1.4, 1.7 | 6, 0, 0 | 105, 108, 128 |
| Before, two later runs | 0, 46 | 2.4, 6.0 | 1.4, 2.1 | 0, 58 | 138, 134 |
| The six rules and those against storms, alternating with these | 0, 0, 0 | 2.5, 2.3, 1.7 | 0.9, 0.8, 0.7 | 0, 0, 0 | 44, 18, 13 |

The long gaps of the second row began with a [storm of hand-overs](slow-hand-overs.md#storms), when all hosts became slow at once. That build also had the random wait of 8 s, which does not apply to delays this long.

## What failed, and what remains

- My first guess for the 17 epochs was the hand-over after 1 s without a quorum, whose period fits. With a slow arbiter it happened once in a match, and did not alternate.
- A lease of the mean response time plus four deviations needed about ten exchanges to adapt, because it discounts outliers. With turns of 150 ms the gap was 3.7 s, against 1.7 s.
- The first model let a process run one step a turn, which made each catch-up look slow.
- **Turns of 300 ms on all members still give gaps of up to 8 s,** and turns of 150 ms with two deaths 3.1 s. A shard now [serves its takeovers first](takeovers-first.md), which this model omits.
- A match that loses two members needs two claims, and each can wait for the batch before it. So an arbiter that takes over 700 ms still breaks P5.
- The probes of hosts without a match in a shard of the arbiter are unchanged. 400 hosts send about 1,300 a second to each, and they also detect its rollback.
