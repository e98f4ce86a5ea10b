# Routes for relays

## Problem

The matches of a proxy were fixed on its command line, and two on one port gave `Address already in use`. A restart to add a match paused all others, and reset their TCP clients.

## Where a route lives

Only the chosen options were built.

| Option | Why not, or why |
|---|---|
| An API on each relay | The matchmaker would have to know all relays, and a restarted one would be empty |
| A label of the match | Nothing makes a port unique, and each relay would list all matches |
| A lookup at the first datagram | A port scan becomes load on the arbiter, a relay must bind its whole range, and no first client joins during an outage |
| One record for a group | Every allocation conflicts with every other |
| **A record for each route, and one for each port** | One compare-and-swap decides a port. Relays read the changes since a revision |

The ports are probed in an order that depends only on the match id. The API client sends a request to a second agent after 300 ms, and both then reserve the same port.

## Freeing a port

The end of a match is written by its primary, or by any agent for a lost one, and either can die before a second write. A sweep is needed anyway, so it is the only mechanism.
It measures the 2 minutes of quarantine on its own monotonic clock. A stored time would let a host with a wrong clock shorten them.

A relay could also block the sources of the previous match for as long as they send. That would lock out a player with a fixed source port, as in OpenArena, whose next match gets the same port.

## Routing tokens

Quilkin keeps a table of tokens in each proxy. Ours have a tag under the key of the group instead, so nothing is stored or distributed for a player, and a token works as soon as its route does.
The match id is at the offset that it has in a player packet. The steering program of the agents therefore also spreads the shared port over the threads of a relay.

A token has no expiry. A relay cannot tell a new client from one whose relay has died, so an expiry would end the protection in the middle of a match.

The shared port cannot leave inputs in its socket buffer until a tick, since the matches of a thread tick at different times. Those batches had saved about 6% at full load.

## What a public port cannot do

A relay cannot validate the address of an unmodified client, since it does not know the game's handshake. A limit of three answered bytes for each received one, as in QUIC, would stop every
game: the `full` profile receives 32 bytes for 400. So a public port first amplified as much as its program did. [A limit for each address](relay-amplification.md) came later.

## Cost

[Later measurements](relay-cpu.md) used the whole load. The target for a relay is a full host on 2.5 cores. **It is still missed.** A quarter of a host (38 `full` matches with 4 MiB, 76,000 inputs and 73,000 updates a second) on two threads took 0.83 to 1.00 cores,
which is 3.3 to 4.0 for a host. That is `bench cpu --via proxy --io drain` with a `dev` build, over loopback, on a 32-core VM with a load average of about 100.

| Proxy; the rows of a pair ran in turn | Cores |
|---|---|
| Release 0.2.0, a `release` build with its own agents | 0.86, 0.87, 0.88 |
| With routes and metrics, a `dev` build | 0.96, 1.00, 0.97 |
| Before routes and metrics, a `dev` build, with the same agents as the next row | 0.98, 0.95, 0.96 |
| With routes and metrics | 0.95, 0.83, 0.94 |

So routes and metrics cost nothing that these runs can show. The shared port and the WebSocket tunnel were not measured under load.

The profile is as flat as before: 43% in `sendmmsg`, 10% in `recvmmsg`, 9% in `epoll_wait`, and 39% in user code, where no function is above 3%. About 20% is the loopback delivery to the receiving sockets,
which a network card would replace with its driver. Without that part, the release build would take an estimated 2.7 cores for a host. Nothing was built to close the gap.

The target for latency is 1 ms added at p99. With 10 matches and one thread, tick updates took 1.96 ms at p50 and 8.8 ms at p99 through the proxy, and 1.40 and 6.1 ms through the client library.
Those are single runs of `bench latency`, since four of six did not finish within their limit on that machine, and the load dominates their tails. They do not show that the target is met.
