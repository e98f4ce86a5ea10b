# How a shard behaves in and after an overload

All figures are single runs on three cores of a busy machine, and so provisional.

## Method

Two agents have one shard each. `bench load --memory 4 --primary-host host-1 --backup-host host-2` plays `full` matches, while the shard of the primaries is pinned to a core of its own.
For 12 s, busy loops in sessions of their own share that core. Drops are those of `/proc/net/udp`. Three cores cannot drive 150 matches, so the shard is slowed instead.

| Case | Matches | CPU that they need | CPU in the burst | CPU before and after |
|---|---|---|---|---|
| Moderate | 26 | 0.75 cores | A third of a core | One core |
| Severe | 18 | 0.36 cores | 0.1 cores | About 0.43 cores |

## Cause

A shard read at most 1,024 player packets between two advances of its replicas. Under load the advances are long, so reading got too little of the time, and the socket overflowed. Clients
answer a loss with retransmissions and acknowledgements, which doubled the offered packets. That overload sustains itself: in the severe case, drops went on for 7 s after the burst.
With a bound of 256 packets they went on for over 8 s even in the moderate case.

My first runs showed no such effect, since the shard had most of a core free after the burst.

## Options

| Bound on a read | Moderate: drops a second | Input to update, p99 | Longest gap | Severe: drops after the burst | Input to update, p99 | Longest gap |
|---|---|---|---|---|---|---|
| 1,024 packets (former) | 81,000 | 10.0 s | 0.6 to 0.8 s | For 7 s | 11.5 s | 1.9 s |
| Or as long as the latest advance (`b7ca82f`) | 0 | 0.7 s | 1.4 to 2.0 s | Under 1 s | 10.4 s | 3.2 s |
| Two or three times as long | 0 | 0.6 to 0.9 s | 1.5 to 2.0 s | Not run | | |
| As long as the latest advance, up to 25 ms | 54,000 | 4.7 s | 4.2 s | Under 1 s | 12.1 s | 3.4 s |
| **As long as all advances since the last read, and then no read for as long** (`39df14a`) | 0 | 0.5 to 0.6 s | 0.6 to 0.7 s | Under 1 s | 2.2 s | 1.0 s |

Longer reads alone lengthened the gaps. A commit takes several turns of the event loop, and each began with a long read. I expected a cap of 25 ms to fix that, but it brought the drops back
and kept the long turns. The time without reads lets the commits of all matches finish.

A flood of invalid packets makes no advance longer, so it gets no more time than before. A client could also send fewer packets under loss, but that would not help the clients that exist.
