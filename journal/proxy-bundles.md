# Bundles and batches between the proxy and the agents

## Problem

One proxy for a full host (150 `full` matches, 300,000 inputs and 288,000 updates a second) took 6.2 cores, against a target of 2.5. It sent
and received each message in a datagram of its own, and woke for most inputs. The agents paid for the same datagrams.

**The result is 4.7 to 5.1 cores, so the target is missed.** The agents fell from 4.5 to 2.8 cores.

## Roofline

A C probe measured the CPU time of its thread around each call, as the median of 1,500 rounds of 64 packets. The figures are microseconds per
packet, in the range of three runs on a busy 32-core AMD EPYC VM with Linux 7.3, and so are provisional. A send includes the delivery to the receiving socket. No real network card was measured.

| 64 packets | Send, loopback | Send, veth | Receive, both |
|---|---|---|---|
| Updates to 64 of 9,600 sockets, `sendmmsg` | 5.3 to 5.5 | 6.4 to 7.5 | |
| The same with io_uring | 4.8 to 6.1 | 6.4 to 7.6 | |
| The same with io_uring and a connected socket for each client | 4.7 to 5.8 | 5.9 to 7.9 | |
| Updates of 454 bytes to one socket, a datagram each | 4.0 to 4.2 | 5.4 to 5.5 | 0.5; 0.7 to 0.9 with io_uring |
| In bundles | 1.8 to 2.1 | 2.2 to 2.4 | 0.2 to 0.3 |
| In one GSO message | 0.6 to 0.7 | 0.6 to 0.7 | 0.4 to 0.6 |
| In bundles and one GSO message | 0.3 to 0.4 | 0.4 | 0.2 to 0.3 |
| In one GSO message to a socket with `UDP_GRO`, with or without bundles | 0.09 | 0.1 | 0.04 |
| Inputs of 100 bytes, a datagram each | 3.8 to 4.1 | 4.5 to 4.9 | 0.4 to 0.6 |
| In one GSO message | 0.6 to 0.7 | 0.6 | 0.4 to 0.5 |
| In bundles and one GSO message | 0.12 to 0.15 | 0.13 to 0.15 | 0.07 |

The hop between the proxy and an agent can be nearly free. The hop to the clients cannot, because each update has its own destination.
With hot caches it needs 1.6 cores to send and 0.15 to receive. In the benchmark the unprotected games do the same sends and receives, with one wake-up and
0.1 ms of computation a tick, in 2.6 to 3.0 cores. So I estimate the floor on this machine at **about 2.3 cores** with cold caches, before any encryption.

io_uring gains nothing, since the time is in the network stack and not in the system call. It was not built. AF_XDP needs privileges and a device, and was not probed.

## Bundles

| Option | Why not, or why |
|---|---|
| GSO and GRO alone | It needs no change of the protocol, and is kept for proxies of 0.1.0. It needs packets of one length, which real games do not send. An agent cannot use GRO, which would merge the packets of matches on different shards |
| One session and key for all players of a proxy | It would save little more than the tags, and each promise would need a new proof |
| Packets that span datagrams | No padding, but unauthenticated reassembly state, and up to twice the loss for each packet |
| **Whole packets in a bundle, padded by at most a quarter** | Chosen. Nothing changes for a session, and the format has no state |

A bundle of inputs holds one match, because the kernel steers by its header. A flag in the encrypted body negotiates bundles, and earlier releases ignore it.
A proxy of `39055b7` with new agents, and a new proxy with agents of `39055b7`, each kept all promises through three host deaths (`bench failover --via proxy`, one run each).

## Batches of inputs

Bundles do nothing for inputs that arrive 0.5 ms apart and leave at once. A fixed window would delay every reply, so the primary says when its program next needs
inputs. The proxy leaves them in the socket buffer for four fifths of the time until then, less a round trip, and repeats that until 1.5 to 2.5 ms remain. From then on it forwards each at once.
A trace of 8 matches showed 4.2 calls of `sendmmsg` to the agents for the 67 inputs of a tick.

- The first design sent only the remaining time. An update that waited 2 ms in the proxy's own socket would then have made a quarter of the inputs miss their tick. The primary now sends
  its clock too, and the proxy subtracts each delay above the least that it has seen.
- A ping cannot measure the round trip, because the agent defers packets until the tick. The least time from an input to its acknowledgement is an upper bound, and needs no packet.

## Results

`bench cpu --via proxy --io drain --matches 150 --runs 1 --duration 5`, release builds of `eed8e9c` and `8e1e1b1` in turn, on an idle 32-core VM. The second also has unrelated changes to placement and failover.
The latencies are from `bench latency` with the same load and `--ping-rate 0 --disturbances`, in ms. Two of its three runs on `eed8e9c` did not finish within 100 s, for a reason that I did not find.

| | Before | After | Unprotected |
|---|---|---|---|
| Cores of the proxy | 6.38, 6.42, 6.32 | 4.92, 4.90, 4.91 | |
| Cores of the agents | 4.73, 4.47, 4.38 | 2.82, 2.77, 2.80 | |
| Tick update, p50 | 4.8 | 2.8, 5.2, 3.0 | 0.5 |
| Tick update, p99 | 12.7 | 6.0, 10.3, 6.4 | 1.2 |
| Input to update, p50 | 21.2 | 19.7, 21.4, 20.1 | 17.0 |
| Input to update, p99 | 40.1 | 36.7, 39.8, 37.4 | 33.3 |

Input latency exceeds the unprotected one by about the latency of the update, so few inputs, if any, miss a tick in a batch. No run violated a promise.

At `94bd4f7`, which also spreads the ticks of a shard, three runs on another idle VM gave 5.03, 5.10 and 4.67 cores for the proxy, and 3.45, 3.45 and 3.01 for
the agents. Tick updates took 3.4, 3.8 and 3.0 ms at p99, and inputs 35.1, 35.2 and 34.7 ms. Runs with `--io wake --ping-rate 60`, in turn with those, gave 4.92, 5.47 and 5.37 cores.
That load has no batches, so **batches save only about 6% at full load**, within the noise of these runs and far less than I expected. A busy thread probably reads several inputs at once anyway.

The rest is provisional: `dev` builds of `93dae50` and about `ce37ef1` in turn, one thread, three or four hosts, on four cores of a busy machine.

| Load | What acts | Before | After |
|---|---|---|---|
| 12 draining matches, cores of the proxy | All | 0.57, 0.51, 0.52 | 0.44, 0.40, 0.38 |
| The same, cores of the agents | All | 0.54, 0.45, 0.55 | 0.42, 0.39, 0.36 |
| The same with the old proxy, cores of the proxy | GSO across sessions | 0.57, 0.51, 0.52 | 0.56, 0.50, 0.56 |
| The same, cores of the agents | GSO across sessions | 0.54, 0.45, 0.55 | 0.47, 0.35, 0.44 |
| 8 waking matches with pings, cores of the proxy | All but batches | 0.38, 0.42, 0.37 | 0.32, 0.33, 0.32 |
| The same, cores of the agents | All but batches | 0.50, 0.54, 0.49 | 0.40, 0.41, 0.40 |
| 4 such matches, reply at p50 in ms | All but batches | 3.5, 3.7, 3.6 | 3.9, 3.4, 2.8 |
| The same at p99 | All but batches | 11.4, 12.7, 11.9 | 12.8, 10.8, 5.3 |
| 16 draining `skewed` matches, cores of the proxy | All | 0.20, 0.18, 0.21 | 0.18, 0.18, 0.18 |
| The same, cores of the agents | All | 0.39, 0.35, 0.40 | 0.40, 0.38, 0.35 |
| 6 matches and 5 host deaths, freeze at p99 in ms | All | 98, 101, 101 | 85, 96, 99 |
| The same, from a takeover's first output to its last player, p50 in ms | All | 7.8, 11.1, 12.6 | 3.8, 4.7, 4.0 |

`skewed` gains little: most of its matches have few players, and updates of 100 to 1,400 bytes rarely share a bundle.

Two smaller changes were not timed alone. A binary heap of session timers was 5% of the profile, and became an array that is scanned. Sessions are prefetched for each batch.
One packet of a new primary now gives its route to all UDP sessions of the listener, which matters only if the first packet of a session is lost. It is tested in simulation, and not measured.

## What remains

I expected 2.8 cores, from the probe. That left out the cold caches: an update to a client costs about 9 µs in the proxy, not 5.4. The profile of one thread is flat, with 49 to 55% in
`sendmmsg`, 8 to 10% in `recvmmsg`, 6 to 22% in sleeping and waking, and 20 to 25% in user code of a `dev` build.

- The inputs just before a tick cause most wake-ups. Holding them too would save an estimated sixth, and add about 1 ms to the latency of inputs. It was not built.
- A game that waits on its socket gets no batches, although its agent reads at fixed intervals. A deadline could describe those intervals too.
- 2.5 cores need a cheaper send to each client, and so a kernel bypass, or a real card that spares the proxy the receiver's half of each send.
