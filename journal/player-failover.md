# Resuming players without a handshake

## Problem

The first packet of a new primary should carry exactly the missing updates. For that, the backup needs
each player's address and position. It may send nothing, since it has no lease, and it must not stream to
an address that a token holder has spoofed.

## Address

- **Log the address.** Not built: behind a symmetric NAT each host sees another port, and no NAT admits a
  host that the client has not contacted.
- **Challenge after the takeover.** It adds a round trip to every freeze. It remains as the fallback.
- **A transferable cookie.** Chosen. The primary sends a MAC of the session and the IP address, without
  the port. The client puts it in its probes, and the backup checks it without sending.

## Position

Simulated, 64 players with 400-byte updates, 20 takeovers after 100 ms of silence. Bytes per player in
the first transmission:

| The backup knows | Bytes |
|---|---|
| The logged acknowledgements and a probe every 2 s | 1,080 |
| **Also a probe 60 ms after the latest update** | 67 |

A game at 20 Hz or more never triggers that probe in normal play. A slower one pays a probe per update.
A planned handover has no silence, so it repeats about the first row's amount, which clients discard.

## An address that changes near a takeover

The backup then has a stale address, and the client first searched after 700 ms of silence. Now a client whose
primary was streaming pings all known hosts after 100 ms. Simulated with 5% loss, a 150 ms round trip, a new
address every 8 s and 240 takeovers of 120 ms, the longest of 590,000 gaps fell from 1,543 ms to 876 ms. Without
takeovers and before this change it was 843 ms. One gap of 2.07 s on a real, busy cluster, 3.5 s after a
takeover, did not recur in simulation and is unexplained.

## Replayed joins

Remembering ended sessions until their tokens expire would put unbounded state into snapshots; one
`redis-benchmark -k 0` ends over 3,000 sessions a second. A timestamp in the cookie would depend on the
clocks of two hosts. The join cookie instead names the epoch and the count of ended sessions, and is valid
while every later end is still among the last 1,024. That state is volatile and bounded. The price is one
round trip per join, which the address validation needs anyway.

## Idle players during a pause

A timeout in host time would drop players after a pause of minutes. Idleness is counted in pings that
actually left, and a ping needs a lease, so a pause counts for nothing.

## Reports that the primary cannot be heard

A client pings a silent primary, so a quiet game is not silence. The backup needs a strict majority of all
sessions for 1.5 s after 1 s of silence, and 7 s if there is one player. Reports stop counting after 15 s
of silence, or players with a dead downlink would cause takeovers forever. In simulation no report fired for
a silent game, for output held 1.5 s, or in 10 minutes of one player with 40% loss each way.

## Independent check of the changed packet count (9eaa4ab)

The behaviour is right. In the echoing case the interval holds 14 packets, of which 5 are one round of the search (three pings and
two queries), sent 1 ms before the announcement arrived. The inputs of the freeze take two packets in both cases.

The replacement was less strict than the original. It counted nothing in the first 5 ms, so a burst of announcements or searches
would have passed, and it gave the whole limit of 10 to the rest. The limit now covers the whole interval again, less the client's
packets before the announcement, which may be one round of 5. Both cases count 9. The exact count of input packets stays.
