# TCP against datagrams between hosts

## Problem

Every tick waits for a round trip to the backup. One lost packet must not cost the 200 ms minimum
retransmission timeout of TCP. Datagrams were chosen on paper; see
[replication-protocol.md](replication-protocol.md).

Commit `2d7b706`, which `1fdf62a` reverts, has the TCP side in its best form: each shard owns a connection to
the same shard of each peer, with `TCP_NODELAY`, so no message crosses threads. It carries the same sealed
messages. *Plain* TCP (`UNDERSTUDY_LOG_TCP_PORT` and `UNDERSTUDY_NO_LOG_PROBES`) leaves recovery to the
kernel. *Probed* TCP keeps the protocol's own probes, from 2 ms on, on top.

## Runs

The method and its limits are in [verified-commit.md](verified-commit.md#method). Latency added to tick
updates in ms, for each round. The loss is 1% in each direction. The checker passed in all.

| Load, transport | p50 | p99 | p99 with loss | p99.9 with loss | Cores |
|---|---|---|---|---|---|
| `full`, datagrams | 0.98, 0.84, 0.84 | 3.90, 3.46, 3.33 | 3.9, 4.0, 3.5 | 4.2, 5.5, 4.7 | 1.04, 0.99, 0.97 |
| `full`, probed TCP | 0.95, 0.82, 0.96 | 3.42, 3.27, 3.46 | 3.5, 2.6, 3.7 | 5.1, 5.5, 4.7 | 1.04, 0.97, 0.97 |
| `full`, plain TCP | 0.97, 0.84, 0.96 | 3.30, 2.64, 4.10 | 4.7, **143.8**, 4.4 | 13.8, **208.5**, 6.3 | 1.02, 1.01, 0.99 |
| `skewed`, datagrams | 1.90, 1.03, 1.62 | 5.54, 4.60, 6.55 | 5.2, 8.2, 6.3 | 7.0, 12.9, 7.3 | 1.60, 1.53, 1.49 |
| `skewed`, probed TCP | 1.14, 1.86, 1.53 | 5.09, 7.08, 5.07 | 6.9, 4.8, 7.1 | 7.1, 5.3, 7.3 | 1.62, 1.52, 1.52 |
| `skewed`, plain TCP | 1.67, 1.07, 2.18 | 5.31, 4.37, 3.81 | 5.3, 6.4, 5.7 | 9.3, 16.0, 6.6 | 1.62, 1.51, 1.45 |

A trial of plain TCP with 4 `full` matches on an overloaded machine also stalled: 171 ms at p99 with loss.

The loss rule sees a TCP write before segmentation, so it drops whole writes, and fewer packets than it does
of datagrams. The round trip was that of a virtual link.

## Choice

Datagrams, by a smaller margin than expected. Without loss the three are equal in latency and CPU, and the
argument that TCP needs thread crossings was wrong. With loss, plain TCP usually recovers within a few
milliseconds, presumably because later messages reveal the gap. But it stalled for about 200 ms in one of six
runs of 4 s, and such a stall holds every match of the connection.

Probed TCP was as good as datagrams in these short runs. It gains nothing, though: it needs the protocol's
retransmission timers anyway, adds a connection for each shard and peer, and needs equal shard counts on all
hosts. Its 200 ms timeout is still there, and 24 s of loss are too few to say how rare it is.
