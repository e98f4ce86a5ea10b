# io_uring and AF_XDP for the packets of players

**Problem.** Sending the updates of a tick is the largest single cost of a match: 480 of 760 µs unprotected, and 600 of 2,290 µs protected.
[udp-batching.md](udp-batching.md) found that the cost is the path through the stack, and left a bypass untried.

**Probe.** [probes/player_packets.c](probes/player_packets.c) sends 64 packets of 454 bytes to 64 sockets, and checks that each arrives. The table has
the sender's CPU time in µs a packet: the medians of three runs of 1,001 ticks with warm caches, on a busy 32-core AMD EPYC VM with Linux 7.3. The figures are provisional.

| Interface | Loopback | veth | veth, and the peer drops the frame |
|---|---|---|---|
| `sendmmsg` | 4.02, 4.26, 3.95 | 4.95, 4.77, 4.34 | 3.96, 3.72, 3.93 |
| io_uring, one submission, a fixed file, no completions | 4.35, 4.47, 4.28 | 5.39, 5.03, 4.39 | 4.14, 3.91, 4.11 |
| `AF_PACKET` without a queueing discipline | | 3.18, 3.26, 2.68 | 2.25, 1.97, 2.25 |
| `AF_XDP`, copy mode | | 2.46, 2.38, 2.46 | 1.61, 1.44, 1.67 |

The raw frames are prebuilt and have no UDP checksum, so their rows are lower bounds. No network card was measured, nor zero-copy mode, nor reception,
which is only 100 µs a tick.

**Choice: neither was built.**

- io_uring was slower in all nine pairs, by 1 to 9%. It runs the same stack for each packet, and `sendmmsg` already needs only one syscall a tick.
- `AF_XDP` halves the cost, and so would save about 150 µs a tick. That is 6.5% of a protected match, and would move the ratio of a draining game from 2.85 to about 2.65.
  It needs `CAP_NET_RAW` and a queue of the card for each shard. The agent would have to resolve routes and neighbours itself, and its packets would pass neither the firewall
  nor the queueing discipline that gives heartbeats their priority. It becomes worth that price only if a real card in zero-copy mode shows a much larger gain.
