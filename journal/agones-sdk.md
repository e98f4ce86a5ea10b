# The Agones SDK server

## Problem

A server that is built for Agones dials `localhost:9357`, and exits after 30 s without an answer. With `--connect` and a mock sidecar the calls arrived, but all matches came from
the address of the gateway, so the sidecar could not tell them apart. A bound port counted as ready 20 s early, and a server in `pause()` was still `protected` after 14 minutes.

The clients decide the design. In the source of Agones at `35d10da04`:

| SDK | Health | Watch |
|---|---|---|
| Node.js | One stream, opened at the first ping and never again. A failed write throws unless a callback is given | One call. An error goes to a callback |
| Go | One stream, opened in `NewSDK` | After an error it sleeps for 1 s and reads the same dead stream again |
| Unreal | One HTTP request for each ping | A WebSocket, which a timer reopens within 15 s |

So one reset connection makes a Go or Node.js server miss its allocation, and then fail its health check.

## Where the server runs

Only the last option was built. A real sidecar behind `--connect` stands in for the first in the measurements below.

| Option | For | Against |
|---|---|---|
| In the gateway, with tonic and hyper | No protocol code | The death of a gateway resets its connections, for up to 10,000 matches. Every match needs a gateway session. A ping is a committed output, and the health check would have to know of freezes |
| In the agent of the primary | The same, without gateways | Each failover resets the connections |
| HTTP/2 ends in the kernel, and calls go to a gateway | Connections survive | All the protocol code of the last option, and calls still wait 5 s for a dead gateway and need exactly-once delivery |
| A real sidecar as a child process of the match | tonic unchanged; its state is in replicated memory | A second executable in every image, a few MiB in every replica, and it still needs a channel to the agent. The program can see it and kill it |
| **Plain data in the virtual kernel** | Connections survive whatever the match survives. A ping or a read leaves no output. The health deadline is a guest timer. `check` and `replay` need nothing | `h2` and `hyper` cannot be serialised, so the framing of HTTP/2, chunks and WebSockets is ours: about 1,200 lines with the routes |

prost, serde_json, httparse and a Huffman decoder do the rest. The HPACK crates keep their dynamic table private. Rebuilding a decoder for each header block would have worked, but the server needs only `:path`.
Its table is therefore the last 128 entries, each a method or nothing. Indexes count from the newest entry, so it need not track sizes or evictions.

The server is a thread of the kernel that owns ordinary listeners, accepted sockets and a timer. A new kind of socket peer was the first idea. It needed a branch in every
socket call, while a waiter with a reserved thread identifier needs one comparison for each woken thread. Back-pressure, resets, `EADDRINUSE` and `/proc/net/tcp` came with the sockets.

## Measurements

The Node.js server of the tests ran on four local hosts, and a player timed 300 commands that each make one call, or 100 for the last. One side is release 0.2.0 with the real sidecar of Agones in its local mode behind a gateway.
The other is `--agones` in the dev profile. Three alternating runs at load 50 to 70 of 32 cores, in ms:

| Call | Sidecar, p50 | p99 | `--agones`, p50 | p99 |
|---|---|---|---|---|
| None | 0.6, 0.7, 0.6 | 7, 7, 3 | 0.7, 1.2, 0.7 | 3, 6, 5 |
| `GetGameServer` | 4.6, 5.0, 4.9 | 46, 47, 32 | 3.0, 7.2, 3.1 | 28, 25, 14 |
| `SetLabel` | 4.3, 4.4, 4.9 | 33, 42, 37 | 3.9, 6.5, 4.6 | 15, 33, 22 |
| `SetAnnotation` of 40 KB | 5.9, 8.1, 9.0 | 72, 69, 112 | 5.5, 9.0, 5.9 | 49, 62, 81 |

Two earlier runs of `--agones` alone had medians of 6.5 and 7.3 ms for `GetGameServer`. So latency does not separate the options: the server itself takes 6 µs for that call, and the rest is the client in two replicas on a busy machine.
Failures do. After `kill -KILL` of the gateways, the watch of the sidecar's client failed, and the match ended with exit code 1.

## Two writers

The program changes its state in the log, and a matchmaker changes it in the arbiter. A queue of operations would need a durable acknowledgement for each, and a repeated `Ready` would allocate a match twice.
Both directions carry whole states instead:

- A step that changes the state emits a report with a version and the number of allocations that the match has seen. The primary stores a committed report if its version is greater and that number is current.
- If the arbiter has a greater number, the primary logs the allocation. The next report then includes it.

So a former primary, a lost reply and a repeated event are all harmless. Two races remained:

| Race | Rule |
|---|---|
| `Reserve` returns, and the pool allocates the match before the report is stored. The program would offer it elsewhere | `Ready` changes to `Reserved` or `Allocated` only once that is stored. Holding back the response instead would block a game thread while the arbiter is down |
| The allocation carries the stored labels, and would undo a later `SetLabel` | The match keeps the version of its last change of each key. Recording the keys of each allocation in the arbiter would have done the same, with a larger record |

A new match is stored as `Ready` only once its start has its copies. The first version offered it with two members.

Only a `Ready` match watches the arbiter. Polling the others every 30 s would be 2,000 reads a second at 60,000 matches.
Agones writes counters once a second, which here could be 60,000 writes a second to one shard. An interval of 0.1 s for each host bounds that to 1,500 at 150 matches a host. Both figures are computed, not measured.

## Health

Agones counts a failure at each tick of the period that is over one period after a ping, so its default ends a server after 15 to 20 s. The deadline here is the upper end, so that no server ends which Agones could keep.
It starts at the first readiness, because a start is up to three times slower than natively and has its own timeout. An unhealthy program gets no SIGTERM: a deadlocked one with a handler would stay for 30 s more.

A stop ends the check too. The first version forgot that, so a server that stops its pings after SIGTERM would have been aborted 20 s into its drain.

## The conformance clients of Agones

These ran once under `check`, with a counter and a list as in their own set-up. They are not part of the tests.

| Client | Result |
|---|---|
| Go; Rust 1.63.0 with tonic; the generated Go client of the HTTP API | Exit code 0 |
| Node.js | All calls succeed. It waits after its `Shutdown`, and gets the SIGTERM |
| WebSocket | Fails. It connects, calls `Reserve`, and expects `Reserved` in the first message. Here a watch begins with the state at its request, which is what the source of the real server sends too |
