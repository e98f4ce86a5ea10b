# A UDP client that outlives its relay

## Problem

A hosted proxy undid the product. After `kill -KILL` and an immediate restart on the same address, 64 of 64 ENet clients were disconnected: one socket
had changed from `100.64.0.1:40000` to `100.64.1.1:40001`, so the server saw a new player. The address in the match was a function of the session, and the session died with the proxy.

## Options

None but the last was built.

| Option | Why not, or why |
|---|---|
| Derive the salt from the client's address, and resume the session | Two relays would share a key and count packets from 1, so nonces repeat. A fix needs a stored incarnation number, and the agent must also reveal both stream positions, one of which may be inside a frame |
| Replicate sessions between relays | A second replication protocol with its own failure detector, and a write for each packet if no datagram may be doubled |
| Derive the address in the match from the client's address | 22 bits of address and 14 of port collide among 4,096 sessions about once in 8,000 matches, and an attacker with an IPv6 network can search for that. The old session would also keep receiving |
| The name of the client in the salt | The salt has 80 random bits and no spare one, and an agent could not tell it from the random salt of a released proxy |
| **A new session that names a source id in its join, and replaces the session that has it** | Relays store nothing. Keys and streams are fresh, so nothing is resent and no nonce can repeat. The join had 157 bytes of padding |

The price is that the datagrams in flight are lost, as they may be on that hop anyway.

## Details

- The primary puts the join and the end of the predecessor into one record. A takeover therefore finds one of the two, and needs no repair.
- The virtual kernel looks up the source among the ended sessions too. It also keeps the choice of the socket in an `SO_REUSEPORT` group, since a server with one socket a thread has its peers in that thread.
- A relay that returns from a pause may join again for stale datagrams in its socket, and so take the client from the live relay. That one joins again at the client's next datagram.
  Ordering the relays would need a shared counter, and would block a load balancer that really moves the flow back.
- The source id is 128 bits of a keyed hash. An unkeyed one would let any holder of a token with the group's player id name a victim, and would put client addresses into recordings.

## Result

OpenArena's real client stays in its game when its relay is killed and the primary's host is stopped at the same moment (`cargo test -p understudy --test cluster openarena`).
