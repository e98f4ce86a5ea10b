# Paths with a small MTU, and hosts with several addresses

## Problem

Packets had up to 1,400 bytes of UDP payload, so 1,428 or 1,448 on the wire. Behind a path MTU of 1,400 that drops fragments or ICMP,
a game with updates of 1,000 bytes worked until a failover. The held updates were then merged into full packets, every retransmission
was as long, and the player was disconnected. Peer datagrams had the same size, and all TCP connections relied on ICMP.

## Packets to players

A path of 1,280 bytes carries 1,232 bytes of payload over IPv6. A packet adds about 54 bytes to an update, so at that size an update of
1,200 bytes takes two packets. I expected GSO to hide most of the cost of the second one. It hides about half.

| Per update of 1,200 bytes | Send | Receive |
|---|---|---|
| One packet | 3.3 to 3.9 µs | 0.42 to 0.53 µs |
| Two packets in one GSO message | 4.7 to 5.6 µs | 0.86 to 1.15 µs |
| One packet with `IP_PKTINFO` as its source | 3.4 to 4.0 µs | The same |

These are three runs of `cargo bench --profile dev -p understudy-network --bench udp_batching`. The next table is from three alternating runs of
`bench cpu --profile large --memory 16 --matches 8 --hosts 3 --shards 1 --io drain --via proxy --runs 1 --duration 6`, with builds that differ in one
line of `packet_size.rs`. All figures are provisional: they are from dev builds on a shared 32-core VM with a load of about 20.

| Limit | Cores of the agents | Cores of the proxy |
|---|---|---|
| Always 1,400, which fails on narrow paths | 0.40, 0.44, 0.43 | 0.81, 0.87, 0.75 |
| Always 1,232 | 0.47, 0.49, 0.47 | 0.76, 0.85, 0.75 |
| 1,232, raised by size probes (chosen) | 0.42, 0.38, 0.42 | 0.90, 0.72, 0.77 |

A fixed limit costs the agents 14%, and doubles the chance that an update waits for a retransmission. Probes remove both where the path allows it.
Updates above about 1,345 bytes take two packets on every path, as they did before: clients of protocol 1 accept no more than 1,400.

- **Start large and fall back on loss.** Not built. Every takeover on a narrow path would lose its first packets and wait for a timeout.
- **Padded probes.** Protocol 1 has no padding in data packets. A probe therefore repeats updates that were just sent. That needs nothing new in a
  client, and it probes exactly the size that the game needs, so an MTU between 1,280 and 1,448 is used without a search.
- The capacity of a packet reserved 9 bytes for the flags and the offset. It is now exact, since a probe could otherwise never admit its own size.

Inputs are small, so clients simply stay within 1,232 bytes. A client of 0.1.0 still merges inputs into packets of 1,400 bytes. I looked for a way for the agent
to prevent that, and found none: its window is a fixed 256 KiB beyond the consumed offset, and it takes an acknowledged range as final.

I ran the proxy of `39055b7` behind a router that drops packets above 1,280 bytes, with 30 inputs of 200 bytes a second, and killed the primary. With ICMP, all inputs arrived.
Without it, updates went on and no further input was applied in 55 s, with no error: the client merges its waiting inputs for a new primary, and resends that packet
unchanged. Acknowledged ranges could shorten its stream bytes, but by less than the 168 that are needed. The agent now treats a gap in the inputs that lasts for 15 checks
as a stall, and closes the session, so the player can at least join again. It sees no gap if no later packet is short enough.

## Between hosts

Peer datagrams have a fixed limit of 1,232 bytes, which lowers a log fragment from 1,240 to 1,072 bytes. Its cost is in all three rows above, and was not measured by itself.

Linux detects a TCP black hole only with `net.ipv4.tcp_mtu_probing`, which is off by default, needs privileges and acts after seconds of timeouts.
`TCP_MAXSEG` needs no privilege and binds both ends, so connections to etcd and to the operator API always use 1,220 bytes.

Links carry snapshots. On a network with frames of 9,000 bytes, the same limit would mean seven times as many packets. A link therefore tries its full size first,
and both greetings are padded to 9,216 bytes to prove it. After 250 ms a second connection with small segments races it. This keeps no state, and a narrow path pays
250 ms for each new link. If a path narrows under an open link, the link times out and its successor adapts.

## The source of replies

A socket on a wildcard address sent from the address that routing chose. For a host that advertises a secondary address, stateful firewalls dropped every reply.

- **Bind the advertised address.** Fails behind a 1:1 NAT, where that address is not local, and does nothing for the proxy.
- **A table from remote to local address in the driver.** It costs a lookup for each packet, and unauthenticated packets could fill or change it.
- **The local address as part of the session's address** (chosen). It comes from `IP_PKTINFO` of an authenticated packet. A backup learns it from the probes
  of the client, so its first packet after a takeover already has the right source.
