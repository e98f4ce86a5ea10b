# A session that ends in the browser

## Problem

A browser cannot send UDP or run a proxy. Behind a hosted proxy its WebSocket was a TCP client, and the restart of that proxy disconnected 16 of 16 Colyseus clients.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| A resumable protocol between the browser and the relay, with the session in the relay | The successor lacks the key and both stream positions, so it has the gaps of a UDP client |
| The Rust `Connection` as WebAssembly | One implementation, but a studio then needs a wasm toolchain with a C compiler for `ring`, and the choice among relays is new code anyway |
| WebTransport | No head-of-line blocking, but a QUIC server in the relay. The packets would be the same, so it can be added as another `Path` |
| **The player protocol in TypeScript, and a relay that only carries packets** | The relay has no state that matters, and sees no plaintext. A second implementation also tests the specification |

The Web Crypto API is asynchronous, and lacks BLAKE3. A promise for each packet would reorder the state machine's inputs, so the package uses the noble libraries for both.

## Telling a dead relay from a dead primary

The client does not try. Both are silence, and it answers silence as the Rust client does, with pings to the members, but through both of its relays. A heartbeat of the relay within
the budget of 500 ms would have been a second failure detector.

An agent follows the packet with the highest number, and a client that followed the agent's latest packet could alternate between two live relays for ever. So it leaves a relay only after 100 ms without a packet of the primary.

In headless Chromium, with the relay and the primary's host stopped at the same moment, the longest gap between 30 Hz ticks was 282, 327, 291, 200, 269, 192, 276, 253, 231 and 315 ms. These are ten runs
of `cargo test -p understudy --test cluster browsers` over loopback, on a 32-core VM with a load average of about 100. Each relay socket had its own IP address, so the times include a challenge.

The unmodified Colyseus 0.16 client, in Node.js 20, saw 187 ticks and 293 echoes with no gap or duplicate while its relay was stopped and its match migrated (one run).

## Wrong guesses

- The first test had all relays at `127.0.0.1`, where a change of relay is only a new port, and never drew a challenge.
- The first version answered every challenge through the current relay. An agent sends one challenge in 50 ms, and the search asks through the other relay first, so the current one could be left without a valid cookie.
  I found that by reading, while I looked for the cause of a join timeout. That had another cause: `snat to jhash … offset` of nftables reverses the bytes of the address, so the test's own NAT had made the relays unreachable.

## Who may use the tunnel

The relay cannot check a connect token, since it lacks the cluster key, and should not get it. But an agent answers only authentic packets, so its first answer is the proof. An idle second connection draws one with a locate request.
