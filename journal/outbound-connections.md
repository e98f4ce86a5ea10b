# Outbound connections

## Problem

A production server fetches its configuration and posts its result. Every outbound `connect` gave `ENETUNREACH`, so such a server
exited at its start. A connection has to survive the death of either host of its match, and a request must not be repeated by a successor.

## Where the socket lives

A socket on the primary's host dies with it, and moving TCP state needs root and a movable address. So the socket is in a third
process, the gateway, and the stream between the match and the gateway must be exactly-once across failovers. Player sessions already
are that. Only the chosen design below was built; the others were rejected by reading the code.

| Option | Why not, or why |
|---|---|
| A new replicated stream in the replica, with its own outputs, acknowledgements and takeover | A second copy of the hardest code, which the simulator and the audit have never seen |
| One player session for each connection | Flow control for free. But each `connect` would cost an invitation, a challenge and a committed join, and each idle connection its own probes |
| **One session for each match, with frames multiplexed in the virtual kernel** | The replica sees one more player and opaque updates. `connect` costs one commit and one round trip. The price is a credit protocol, and head-of-line blocking on loss |

The replica's part is one small file, `replica/outbound.rs`, and none of it is on the path of a failover. The session differs from a player's in
four ways: it has no vote on an unreachable primary, it does not count against limits, its inputs get a step at once, and it times out after 5 s.

The sum of the connection windows can be 128 MiB, and an agent ends a session at a backlog of 1 MiB for 15 s. The kernel therefore has a
second window of 512 KiB for the whole session. It was 1 MiB at first; with the last write on top, a long upload would have counted as a stalled
reader.

## Losing a gateway

Pauses of 2 s are routine, so the timeout must be longer than that, or routine pauses would reset every database connection. New connections
wait for the same timeout. Two sessions at once, the old for its connections and a new one for new connections, would shorten that wait, and
were left out for their state. No TCP data is sent before the gateway has confirmed the connection, so the kernel repeats unanswered attempts to
the next gateway, and the program sees only a slow `connect`.

With 300 idle matches on four local hosts (one run, dev profile, a machine at load 23 of 32 cores; provisional):

| Event | All matches have connected again after |
|---|---|
| `SIGSTOP` of the gateway | 4.9 to 7.4 s, median 5.9 s. The last 1.5 s are an invitation to the dead gateway, which is still registered |
| `SIGTERM` and `SIGINT` | 0.07 to 0.41 s |

Gateway sockets have `SO_LINGER` 0 until the program closes them. Otherwise a killed gateway would end each stream with a FIN, and a backend
would take a truncated upload for a whole one.

## Names

| Option | Why not, or why |
|---|---|
| A synthetic address for each name in `/etc/hosts` | No traffic and no state. But a missing name would fail at `connect` instead of the lookup, and clients that balance over addresses would see one |
| Forward DNS packets | The gateway would have to parse them to know what is allowed, and would bypass its own `/etc/hosts` and search domains |
| **A name server in the kernel that asks the gateway to call `getaddrinfo`** | The answer is a logged input. glibc, Go, c-ares and the JVM all worked unchanged |

The kernel remembers the answers, because a new gateway has not given them. The gateway trusts none of that: it connects to the program's
address only if the name has it, and otherwise to the name's current addresses.

## Connecting before listening

Epoch 0 releases nothing. Protecting every match from its first step would replicate each start-up and turn every failed start into a record.
Instead a match with destinations gets its backup at its first request, or after 2 s so that a stuck start can be seen. Its record stays if it
then fails: deleting it would let a retried start send the same requests again.

The destinations are in the descriptor, since a listing needs them to tell `starting` from `protected`. They make each claim of such a match
longer. They enter the log as an event of their own, because `ProgramSpec` is part of recording format 1. A log without that event gets the old
errors and reports, so that its digests still match.

## PostgreSQL

A Python server inserted numbered rows into PostgreSQL 15 through psycopg2 2.9, with TLS and SCRAM, during three host deaths, two pauses of 2 s and a drain. In that one manual run,
the database saw one connection and each of 2,068 rows once and in order, and the match had no drift.

## Cost

`docs/outbound.md` has the figures; they are provisional, as the machine was overloaded. The 53 to 56 MiB/s towards the program equal the
session's limit of 50,000 packets a second at this packet size. The limit stays, because it is what keeps one match from taking its shard.

A UDP server that only collects inputs has its packets decrypted at its tick, and those of the gateway are among them. With a 30 Hz Python server and
one player at 1,000 inputs/s, four runs gave 2, 14, 14 and 22 ms for the first round trip after a quiet minute, and 1.3 to 5.2 ms for 48 later ones a
second apart. Ending that deferral for every match with destinations would cost CPU all the time, so it stays.

## What went wrong

- After a failed write, the gateway drained the socket with tokio's `try_read`, which makes no syscall until the runtime has seen readiness. A
  backend's last words before a reset, such as an HTTP 413, were lost. A test found it, and the drain now reads directly.

## A rare exit of the Node test server

The test with three servers failed once in about ten runs: the Node server exited with 1 just as its gateway was lost. Its console output was not kept. Natively, the same code exits with 1 when a connection is reset
between the headers and the body of a response, which the backend writes separately. The server now handles that error. No assertion changed.

## A record before the capture

A starting match was protected after 2 s if its process was idle. A process that waits for the capture of its files is idle too. After a failover no primary could answer that request,
and each handed the match to the next: an independent test saw over 600 epochs, and `match stop` failed. Letting a later primary capture the files would mix those of two hosts,
so early protection now waits until no file request is open. The tester's script had shown the error in 2 of 2 runs, and then showed none in 84 starts.
