# False verdicts during seeding

Old is 8e3454c, and new adds 83aa971. Builds are without LTO, on six cores of a 32-core VM at a load average of 20 to 300.

## Problem

On separate machines a survivor counted the host of its spare as failed while it seeded it, and sent a whole snapshot elsewhere
([scale.md](scale.md)). The log of that host shows that the delta was delivered and the candidate started. The verdict alone excluded the host for the
rest of the reconfiguration.

The simulator showed a second way to the same result, which needs no queue. If the host of the spare pauses for 400 ms at the time of a failover, a match of
256 MiB on a link of 45 MiB/s breaks P5.

## Reproduction

The links of `--link-rate` serve heartbeats first, so I replaced their queues: no `pfifo_fast`, `tbf ... latency 600ms`, and the MTU of those machines,
60,000 bytes. The command was `bench failover --hosts 6 --matches 60 --players 1 --input-rate 30 --link-rate 400`. Each version had one run of two failures, then three
runs of four side by side with the other.

| 14 failures | Old | New |
|---|---|---|
| Failures with a false verdict | 2 | 0 |
| Deltas replaced by whole snapshots | 5 | 0 |
| Needless reconfigurations started during a failover | 9 | 0 |
| Longest freeze of a run in ms | 1,675, 957, 1,113, 1,991 | 570, 1,015, 876, 1,125 |

So a false verdict also reconfigures every match of that pair of hosts. Two events against none are weak evidence; the simulated cases below are exact.
Three runs of the old commit with `--concentrate` at 840 Mbit/s, with queues of 300 ms, 64 packets and 24 packets, had no false verdict.

## Options

| Option | Verdict |
|---|---|
| Count bytes that the socket accepts, or that TCP acknowledges | A buffer accepts them for a dead peer, and the kernel of a stopped host acknowledges them |
| Wait longer before the spare is abandoned | Every double death pays for it |
| Acknowledge each chunk on the link | It needs a new protocol version, and the acknowledgements wait in the same queue as the heartbeats of the receiver |
| **The receiver counts a chunk as a heartbeat** | Its heartbeats already state how long it has not heard the sender, so they become the acknowledgement. It protects all matches of the pair, at both ends |
| **Abandon the spare at once, and return if its host answers again** | It covers every cause of a false verdict, and costs nothing if the host is dead |

Only the last two were built. Staging chunks do not count, since their receiver yields for up to 300 ms before it reads the next. A chunk does not end a failure,
since the kernel of a stopped host still retransmits. A member returns once, or a host that keeps pausing would cancel every whole snapshot.

## What each change gains

| Simulated freeze, 256 MiB at 45 MiB/s | Old | Return alone | Both |
|---|---|---|---|
| The heartbeats of the seeder are lost for 500 ms of a delta of 24 MiB | Breaks P5 | 1,236 to 1,259 ms | Under 750 ms |
| The host of the spare pauses for 400 ms | Breaks P5 | Under 1 s | Under 1 s |

On six real agents without a link limit, I stopped the primary's host of a `large` match, and 0, 40 or 80 ms later that of the spare for 250 ms.
Old seeded 269 MB and froze for 869, 1,000 and 808 ms. New completed with at most 8.4 MB, and froze for 420, 413 and 431 ms.

100,000 simulator seeds passed. So did `bench faults --hosts 5 --matches 6 --seed 1 --kinds double-death,host-pause,one-way-partition --faults 9`,
with 878, 913 and 850 ms for the double deaths.

## Costs and what remains

- A host that dies while it seeds is detected by its receivers only after its socket buffers have drained.
- A return just before the end of a whole snapshot costs one delta. The member does not compare the remaining bytes.
- If the queue of the receiver is full and it seeds nothing to the sender, the verdict can still be false. The return repairs the seeding, but the
  other matches of the pair reconfigure.
- After the one return, a further false verdict on that host leads to a whole snapshot.
