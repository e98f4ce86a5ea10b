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

The 1.5 s later became 0.75 s (`freeze.md`), which predicts a decision at the ping after 1.8 s of silence. It came at 2.0 s. The
backup counted the reports at most every 50 ms, and players that lose the same primary ping at the same moment, so only the first
report of a round was counted and the majority waited for the next round. It now also counts after reports from an eighth of the
sessions. `bench faults --kinds player-partition --faults 22 --matches 16`, a development build on four cores of a busy machine, not
alternated; the times are from the start of the gap at the players:

| | Seed | Takeovers | Decision in ms: median, longest | Gap in ms: median, longest |
|---|---|---|---|---|
| Before | 2 | 59 | 2,016, 2,142 | 2,114, 2,682 |
| Before | 3104 | 73 | 2,016, 2,576 | 2,085, 2,691 |
| After | 2 | 58 | 1,825, 2,055 | 1,907, 2,458 |
| After | 3104 | 71 | 1,827, 2,751 | 1,959, 2,860 |
| After | 3107 | 49 | 1,837, 2,446 | 1,926, 2,637 |

The tail did not improve. The logs split it into three parts, which can add up:

| Part | Up to | Where |
|---|---|---|
| A late decision | 950 ms | Nearly all in matches where every second player has 5% loss and a round trip of 150 ms. A strict majority then needs one of them, and each lost ping costs 200 ms. The 2,446 ms were in another match, and are not explained |
| Seeding and claim | 760 ms | The longest were all in one match, `match-0` |
| After the resumption | 430 ms | Matches with those players only. They change their address every 3 to 15 s, which probably costs a ping and a challenge |

The 3,289 ms of `freeze.md` did not recur. Seeding on the first reports would hide the second part, but the backup would then take the
spare from a primary that is replacing it, so I did not try it.

## Independent check of the changed packet count (9eaa4ab)

The behaviour is right. In the echoing case the interval holds 14 packets, of which 5 are one round of the search (three pings and
two queries), sent 1 ms before the announcement arrived. The inputs of the freeze take two packets in both cases.

The replacement was less strict than the original. It counted nothing in the first 5 ms, so a burst of announcements or searches
would have passed, and it gave the whole limit of 10 to the rest. The limit now covers the whole interval again, less the client's
packets before the announcement, which may be one round of 5. Both cases count 9. The exact count of input packets stays.
