# The player transport: one byte stream per direction

## Problem

Messages of 0 to 65,507 bytes must arrive once and in order, in both directions, and a second host
must be able to continue the session from the log alone. One agent handles 588,000 of them a second.

## Options

- **QUIC.** Not built. Its keys, packet numbers and stream state live in one endpoint, and a successor
  would need a handshake, which the freeze cannot afford.
- **A sequence number per message, with fragment indexes.** Not built. It needs a reassembly table, a
  second mechanism to coalesce small messages, and an allocation or a slab entry per message.
- **A byte stream of length-prefixed frames.** Chosen. Fragmentation, coalescing, flow control and the
  position after a takeover are all one offset, and storage is one buffer per session. The prefix was a
  varint at first; [session-cpu.md](session-cpu.md) says why it is now two bytes.

## Loss recovery

Judging loss by send time makes the acknowledgement of a retransmitted range ambiguous, and then a lost
retransmission waits for a timeout. So an acknowledgement names the highest packet number that arrived,
and every uncovered range from an earlier packet is lost. A timeout sends one packet only, and its answer
reveals the rest. There is no reordering threshold: a spurious retransmission costs a game less than a
delay does.

Simulated, 5% loss, 150 ms round trip, 30 Hz: an update is late by 0 ms at p50, 178 ms at p95 and 216 ms at
p99. The floor for a lost one is the next tick plus a round trip, 183 ms.

## Acknowledgements

Simulated, 64 players, 39,360 messages in 10 s:

| Acknowledgement delay | Packets |
|---|---|
| 25 ms, as in QUIC | 47,532 (+21%) |
| **50 ms**, longer than a tick | 39,776 (+1.1%, which are the probes) |

| Delay before acknowledgements are logged | Largest session state |
|---|---|
| 250 ms | 235 kB |
| **100 ms** | 119 kB |

The state is in the snapshot that every reconfiguration waits for, so the shorter delay won.

## Wrong guesses

- TCP acknowledgements are logged at once only per 16 KiB. A server with a 4 KiB `SO_SNDBUF` never
  reached that, and moved one buffer per logging delay: the three proxy cluster tests took 152 s. The
  virtual kernel now has a floor on the send capacity of player streams, and they take 10 s.
- "Stalled" first meant that a player had received updates and not read them. A player that sends but
  receives nothing was then neither stalled nor idle, and would have put 8 MiB into every snapshot.
  Now it means no progress while committed updates are outstanding.
