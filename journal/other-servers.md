# Redis and the tick servers

## A write to Redis

The goal was to halve the 380 µs of CPU for a write. **It is missed, and the cost has risen.** One client in a closed loop makes each write a step of its own, so nothing is shared.
A development build without LTO, with four copies on a loaded Xeon VM:

| Thread | µs for a write | Context switches |
|---|---|---|
| Shard of the primary | 159 | 4.3 |
| Shards of the backup, the lazy follower and the deferred one | 76, 65, 5 | 2.0, 1.1, 0.1 |
| Processes of the primary and the backup | 58, 49 | 1.8, 1.5 |
| The two other processes | 15, 11 | 0.1 each |
| Proxy | 59 | 2.0 |
| Heartbeats, which do not depend on the writes | 54 | 0.7 |

Before [the changes to a step](cold-steps.md), the first two processes took 72 and 68 µs, and a lazy one 25 µs. The rest is 13 context switches and 6 datagrams.
At about 10 µs for a wake-up of an idle virtual core and 5 µs for a datagram, the floor is an estimated 160 µs before any work is done, so halving needs fewer messages, not faster code.

With release builds on an AMD EPYC VM whose host withheld CPU, release 0.2.0 took 1,395, 599 and 694 µs, and `156f0477` took 1,261, 899 and 1,337 µs. That commit has quorums, and lacks the cheaper steps.
A commit now needs a third member to store each step, which the release did not wait for.

[The figures of a release build](cpu-targets.md) on an idle VM have the price of a wake-up.

The first guess for the two context switches of a process was two steps for each write. A recording showed one. The write to the notification pipe lets the shard preempt the process before it sleeps.

| Option | Result |
|---|---|
| The primary reads the output of a request when the backup acknowledges it, as it does for a tick | Not built. It would save one wake-up of the shard and one switch of the process, an estimated 25 µs |
| A cache of executable regions for the search for call sites | Built, and not timed alone. Without LTO, B-tree searches were 5% of the processes' samples |

## Java is the worst tick server

CPU of one process for a tick, in µs, in consecutive intervals of 5 s from the start. Both ran side by side, once:

| Build | 0 s | 5 s | 10 s | 15 s | 20 s | 25 s | 30 s | 35 s | 40 s | 45 s |
|---|---|---|---|---|---|---|---|---|---|---|
| Release 0.2.0 | 2,512 | 1,767 | 1,038 | 1,151 | 1,300 | 958 | 698 | 1,968 | 488 | 503 |
| With time slices | 5,503 | 3,979 | 1,971 | 2,299 | 2,460 | 2,616 | 2,020 | 686 | 581 | 604 |

The excess ends with the work of the JIT compiler, whose threads are [always translated](native-threads.md). At 15 s, translated code was 62% of the samples, native code 9% and the runtime 20%, with no function above 2%.
Collapsing the code cache into huge pages gave sums of 18,552 and 17,445 over the first six intervals, against 18,654 and 18,679, for about 4 MiB more memory. That was not kept. **Java is not fixed:** it needs faster translated code.

One process of Go, Node or OpenArena takes at most as much as the unprotected server. Their ratios come from the number of copies, and from the idle work of agents that have only two matches.
