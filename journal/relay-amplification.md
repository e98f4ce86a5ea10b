# A public port as an amplifier

## Problem

A public port answered a forged source address with whatever its program sent. OpenArena's `getstatus` turns 41 bytes into 950, counted with the IP and UDP headers, and a program without a
handshake streams to any address that has sent one datagram. A relay offers all its matches at once, so only its link bounded the traffic to one victim.

## What real clients need

Bytes on the wire through a public port, over loopback. The worst ratio is that of all bytes since the first datagram.

| Client | In, B/s | Out, B/s | Worst ratio | With a strict limit of 3 |
|---|---|---|---|---|
| OpenArena, 6 bots | 1,500 | 2,300 to 2,600 | 13.6 to 14.5, in the join | Does not join |
| Teeworlds, one player | 900 | 1,150 | 1.1 to 1.3 | Plays |
| ENet, 400 reliable bytes at 30 Hz | 1,120 | 12,600 | 11.5 to 11.7 | 32 of 32 are disconnected |
| The profiles `full` and `large` (computed) | 1,900 | 12,800 and 36,800 | 7 and 20 | Would lose most updates |

A ratio that admits these is as large as that of the attack.

## What cannot be done

A relay sees only the datagrams of a source and the answers of the program. If the program has no challenge, a forger who sends what a player would send gives the relay the same view as that player, so
the relay serves both or neither. Each address must therefore be able to get the traffic of a player. If the program has a challenge, only it can tell who has passed.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Three bytes for each received one, as in QUIC | See above. It remains as `--amplification-allowance 0` |
| Validate a client that echoes bytes of the server | OpenArena compresses its echo, ENet echoes 16 predictable bits, and an attacker learns constant bytes at its own address |
| Hold the inputs back, and validate a client to which the program still sends | It delays each join and each change of relay, and refuses games that only answer. ENet's retransmissions pass it, as does every program without a challenge |
| The matchmaker lists the addresses of its players | Exact, but no default: it needs a matchmaker, and a client can have another address for UDP than for HTTPS |
| A budget for each session | The attacker varies the source port and the match |
| **Three bytes for each received one, and a token bucket for the excess of each address and each network** | The gain falls towards 3 as an attack grows, and a player stays far below the bucket |

The default of 512 KiB/s serves the 64 players of a `full` match behind one NAT, who need 453 KiB/s. A /24 or /48 gets eight times that. So a relay adds at most 4.2 Mbit/s to three times the attacker's own traffic for one address,
and 34 Mbit/s for a network. **Below those rates a port still has the gain of its program**, and each relay of a group has buckets of its own.

The price is that an attacker who forges a player's address, or eight others of its network, can empty those buckets. The player then keeps three times its own bytes. Routing tokens avoid all of this.

## Result

With the default, OpenArena, Teeworlds and 32 ENet clients at one address played through the death of the primary's host, and then through that of another host and the relay, with no dropped update in the relay and no disconnection.
In the same run, OpenArena played through the shared port behind a local forwarder that adds its token, and `redis-cli incr` on a TCP route got consecutive numbers through the host's death, and a reset at the relay's.
