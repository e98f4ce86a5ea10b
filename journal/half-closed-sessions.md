# Half-closed sessions

**Problem.** A token admits one session by default, and a game that exits sends the same FIN as one that waits for an answer. To let the restarted game in, the proxy evicted a TCP client after 2 s of silence.
To tell a program that only writes about a close, it cut the upload after 30 s. Both lost data (CL5, QC3). Six rounds of fixes had added a `sock_diag` lookup, which sees only local clients, and special cases for each kind of waiting client.

**The missing rules.** A direction can fail by itself, and a session that has closed one direction need not compete with a new one.

| Option | Verdict |
|---|---|
| Evict after a longer silence, or look up the client's socket | The limit only moves, and a remote socket is invisible |
| An urgent byte as a probe | The client can observe it |
| Never evict, under one limit | No loss, but a restarted game is refused for one to two minutes, until keepalive fails |
| Flush every closed upload into the match, then leave | The match takes 6 MiB at most, nothing before an `accept`, and nothing at its input limit (YI3). It may also discard the inputs of departed players |
| A logged refusal of updates, and a separate limit for half-closed sessions | Chosen |

## Design

- **The refusal** is one flag and the event `UpdatesRefused`. Its error is kept apart from `SO_ERROR`, since a read would otherwise fail before the rest of the upload arrives. The first write gives `ECONNRESET`
  unless a FIN came first, as on Linux. Always giving `EPIPE` was the first plan, and would have killed with `SIGPIPE` a program that closes at its first error.
- **Nothing is replicated.** A client repeats its flags in every packet, and standbys read them in probes. A second event for the announced end was designed and dropped for that reason.
- **The primary confirms** a half-close, and only then does the proxy use the freed session. That is also the negotiation: an older agent never confirms, and the client falls back to the extended window.
- **A flag alone frees nothing.** An announced end counts only under back-pressure, or once it is logged. Otherwise any client could have 17 working sessions with a limit of 1. A client can still get there
  by filling a window that the program does not read, or across a takeover, so the bound that holds against a hostile client is the sum of both limits.
- **Read-ahead.** A FIN waits behind any upload beyond about 300 KB. The proxy raises the send buffer of that session to 11 MiB, which covers the default buffers of both sockets.

**A wrong guess.** Read-ahead first began only when a client waited. A run against the previous release then showed 290,789 of 300,000 bytes where that release delivered all: the first update made the closed client's host
discard its unsent bytes. Linux loses them without a proxy too, but the old flush had saved them. An upload that stalls for 1 s is now read ahead as well.

**One timeout stays.** After the program has closed, a client that sends and reads nothing for 30 s is reset. The close is the proof, and Linux would reset at once.

## Figures

A local cluster of four hosts on a loaded 32-core Intel VM, with a session limit of 1. The new build is an optimised `dev` build.

| | Previous release | New | New proxy, old agent | Old proxy, new agent |
|---|---|---|---|---|
| A restarted client joins a server that never closes | 2.06 s | 0.06 s; the 18th in two minutes is refused after 6 s | Refused after 6 s | 2.06 s |
| The same after an unread upload of 2 MiB | Refused at once, in the one run | 0.12 s | Refused after 6 s | 9.2 s |
| Writes that succeed, at 30 Hz, after a close with an unread upload | 152 | 1 | 154 | 250 |

`redis-benchmark -t set` through the proxy, in requests a second, in three alternating runs:

| Options | Previous release | New |
|---|---|---|
| `-c 50` | 33,400; 41,100; 41,300 | 31,200; 38,400; 36,600 |
| `-c 20 -k 0` | 5,100; 7,600; 7,400 | 7,100; 7,500; 7,200 |
| `-c 4 -d 200000` | 409; 491; 533 | 515; 444; 527 |

The first row is 6 to 12% lower. The builds differ in their profiles, so that is not attributed.
