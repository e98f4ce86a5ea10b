# The arbiter client: batching, resends and duplicates

## Problem

Every takeover does one linearizable read and one compare-and-swap while the match is frozen. A rack loss causes
6,000 of them from 380 hosts, possibly while etcd elects a leader. Earlier checks of etcd 3.4.23 showed that cost
follows requests and not claims, that a request forwarded to a dead leader hangs for 7 s, and that the `etcd-client`
crate keeps a silent member in rotation and needs protoc.

All figures come from `examples/measure.rs` in `understudy-arbiter`: read plus compare-and-swap of a 700-byte record,
three members on loopback, median of 7 trials, in ms. The 32-core machine had a load average of 7 to 60 from other
work, so differences below about 30% mean little. The rejected variants were temporary switches on commit 7ce623b.

## Single against batched

"Single" has one claim in progress per client, so each request holds one operation. Trials alternated.

| | etcd, single | etcd, batched | Built-in, single | Built-in, batched |
|---|---|---|---|---|
| 300 claims, 20 clients | 114 (109 to 132) | 17 (13 to 20) | 33 (30 to 55) | 9 (7 to 12) |
| 6,000 claims, 380 clients | 1,400 (1,200 to 2,300) | 336 (308 to 386) | 337 (312 to 360) | 190 (179 to 203) |

The earlier check took 119 to 182 ms for 6,000 swaps of 100 bytes in 380 requests, with no read. A burst here needs
at least 760 requests and in practice more, because the first call of a client leaves without waiting for the others.

## Options

**Two batches in flight or one.** I began with two, so that a claim would not wait for another's batch. That split
each burst into more requests. 6,000 claims, three alternating runs: two took 742, 1,200 and 560; one took 515, 489
and 481. For 300 claims: 30, 50 and 29 against 26, 35 and 36. Chosen: one.

**The leader or a random member.** I expected the leader to become the bottleneck. 6,000 claims took 742, 1,200 and
560 at the leader, and 1,000, 769 and 550 spread out. With a follower stopped, 300 claims took 26 at the leader and
121 spread out, since a third of the clients wait for a resend. Chosen: the leader.

**Asking a slow leader for its status before a resend.** The idea was to skip resends while the leader confirmed its
term. It gained nothing: 2,026, 2,646 and 2,317 requests per burst with it, against 2,220, 2,320 and 2,111 without,
and 389, 497 and 494 ms against 451, 371 and 391. A leader that is short of CPU also answers probes late. Removed.

**Overload.** With clients and members pinned to 3 busy cores, both of those variants took 1.3 to 1.6 s in one run,
and in two more runs each, calls timed out and 8 bursts did not finish in 30 s. So the resend delay now follows the
latency of the attempt that was answered, which is short after an election and long under overload.
The gain of that change by itself is not established. On the same 3 cores, at a machine load average of 70, the final
code still had 3,714 timeouts and did not finish the 6,000-claim trials (single and batched) in 70 s. What holds is the
bound: two batches in flight per client, each sent at most 9 times in 2 s while members are silent. Overload needs a
test with etcd on machines of its own.

**Resending reads through the Raft log.** I feared that a ReadIndex dropped just after an election would stall reads.
With the leader stopped, 300 claims took 349 with reads resent as nested transactions, and 357 and 347 with plain
reads; none of 14 plain trials exceeded 501. Removed. Releases before 3.4.23 were not tested.

## Member loss, final code

| Fault just before the burst | Claims | ms |
|---|---|---|
| Follower, SIGSTOP | 300 | 18 (14 to 26) |
| Leader, SIGKILL | 300 | 355 (264 to 476) |
| Leader, SIGSTOP | 300 | 374 (273 to 443) |
| Leader, SIGSTOP | 6,000 | 694 (594 to 780) |

The election alone takes about 300 with a timeout of 250, so the client adds about half a resend delay and the burst.

## Delayed duplicates

A resent swap that expects a nonzero revision is harmless. One that expects 0 is not: create, delete, and then the
delayed duplicate creates the record again. A delayed put or unconditional delete likewise undoes a later write.

| Option | Verdict |
|---|---|
| A tombstone per key | Grows without bound, or expires and then limits how late a duplicate may be |
| One fence key that every delete writes | At 50 deletes a second, it would make most creates repeat |
| 4,096 fence keys, chosen by hash | Chosen: bounded, and independent of time |

Such a write requires that neither its key nor its fence changed after the latest revision that the client has seen.
A stale client pays one more round trip. Takeovers expect a nonzero revision and never pay it.

## Collapse under a whole fleet

`simulator.md` suspected it, and `measure fleet-start N` shows it: N clients connect over TLS at once, do the four calls of an agent
that starts, and then claim 16 matches each. The machine had a load average of 60 to 130 on its other cores, and each figure is one run.

There were three causes, and the one that I expected, resends, was the smallest.

1. A status probe that took 1 s replaced its connection. Once the queue of TLS handshakes exceeded 1 s, none ever completed. Now only the
   kernel replaces a connection (`TCP_USER_TIMEOUT` and keepalives), which tells a slow member from an unreachable one.
2. A starved cluster loses its leader, and elects none while every client keeps two requests in flight. With the first fix alone the
   connections stayed up, and still no client of 400 registered. The latency of a status probe now sets a delay before each request, once
   nothing has been answered for 1 s.
3. A resend every 100 ms multiplied the work of a slow leader by up to nine. Resends now wait for an election, or for 500 ms.

| Clients | Cores of etcd | Before | Polling the followers (65151cb) | One read at a follower (chosen) |
|---|---|---|---|---|
| 100 | 1 for all members | Registered in 26 s | 3.7 s, without the delay of cause 2 | |
| 400 | 1 for all members | None in 45 s | 19 s; claims 13 s | 23 s; claims 13 s |
| 400 | 1 for each member | Not in 22 s | 15 s; claims 2.1 to 2.2 s | 16 s; claims 1.8 to 1.9 s |
| 1,000 | 1 for all members | None in 45 s | | |
| 1,000 | 1 for each member | | | 39 s; claims 9 to 13 s |

With all members on one core, a second burst of claims had not finished after 9 and 17 s, when those runs were ended.

**Finding the new leader.** I first polled the status of both followers every 50 ms. That is four times as many requests as the resends
that it replaced, and a request over TLS costs etcd 3.4 nearly the same whatever it asks. A linearizable read at a follower instead stays
open until the election ends, so a waiting client sends one. Median of 7 trials (range) in ms, one core for each member and one for all clients:

| Fault | Before | After |
|---|---|---|
| Leader killed, 300 claims | 410 (302 to 816) | 355 (310 to 522) |
| Leader stopped, 300 claims | 408 (297 to 492) | 363 (304 to 445) |
| Leader stopped, 6,000 claims | 1,700 (1,200 to 1,900) | 1,800 (1,300 to 2,300) |

The cost: a client that alone cannot reach the leader now waits 500 ms for its first resend, not 100 ms.

**A delay that made things worse.** The first delay applied whenever probes were slow, up to 8 s. With 100 agents, 100 matches and etcd
all on 4 cores, probes were slow because the machine was saturated, etcd kept its leader, and agents went a minute without one successful
call: the delay outlasted the timeout of the call, and shedding relieved nothing. Requests are now delayed only while the probed member
has no leader, and by 2 s at most. That version, at another time and so under other load of the machine:

| Clients | Cores of etcd | Registered in | Three bursts of claims |
|---|---|---|---|
| 400 | 1 for all members | 14 s | 1.7 to 2.1 s |
| 1,000 | 1 for each member | 27 s | 2.7 to 3.7 s |

On those saturated cores, with 40 matches, calls then succeeded but took a second, and one takeover after a rack loss took 3.2 s, which
violates P5. With 60 agents on three cores and etcd on the fourth, claims took under 10 ms and every promise held.

## Requests for each operation

From etcd's own counters, with 8 or 12 local agents and one operation at a time, less the renewals of liveness records. One run each.

| Operation | Before | After | Bytes to and from etcd, before and after, with the idle traffic |
|---|---|---|---|
| Start, tokens and one `match show` | 14.5 | 8.5 | 20,300; 11,400 |
| Stop | 30 | 12.6 | 72,300; 33,600 |
| Takeover, with its status updates | 6.4 | 6.9 | 8,100; 8,000 |

An agent no longer reads host records that heartbeats confirm, the entry agent leaves the check for an earlier start to the chosen host,
the first status is written once and without a read, and a stop polls from 25 ms instead of 5 ms. I did not change the takeover.
500 starts a second on etcd remain unmeasured: four cores gave 67, with agents, matches and etcd on them.

A status now keeps two reports, and older ones move to `history/NAME`. With 16 reports each, a listing of 60,000 matches would have
moved about 280 MB of statuses. With two it took 1.55 to 2.00 s (five runs, no LTO), with etcd, 8 agents and the command on those four cores.
