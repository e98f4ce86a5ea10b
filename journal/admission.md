# Admission, last resorts and unusable hosts

## Problem

Independent tests found three faults of placement.

- Eight hosts in racks of 3, 3 and 2, with a `replica_capacity` of 20, admitted matches that stayed frozen after a rack loss. Admission
  compared total capacities, while a repair insisted on another rack. The racks of 60 and 40 slots hold 40 matches, not 50.
- A cordon dropped the spares of a host and refused repairs, so cordoning the remaining hosts and then losing one froze matches.
- A host with a `noexec` state directory, or without `PAGEMAP_SCAN`, was `up` and failed the starts that it received.

## Admission

The ideal bound for racks of capacity `c` and total `T` is `min(T / 2, T - max c)` matches. It is not safe. A repair moves no survivor, and
survivors choose in any order, so the last free slots can be on the host of the match that needs one.

| Rule for `M` matches and each remaining rack `d` | 4 hosts of 400 slots | Safe for any order |
|---|---|---|
| Total capacity (former) | 600 | No |
| Ideal packing | 600 | No |
| The other racks hold all replicas but one | 400 | Yes |
| **The other racks hold all replicas that are not in `d` now, or one other rack holds `M`** | 533 | Yes, for the loads at admission |

The first three rows are computed, not built. Letting any repair exceed `replica_capacity` would admit 600, but makes the limit
meaningless exactly when the hosts are busiest. The chosen rule costs 13% of the ideal at 4 hosts and 0.5% at 40.

Only the losses of the two largest racks need a check. Memory becomes slots by the mean request, with the share of the spare, and
is rounded down to multiples of the new request. That is an approximation: hosts report only their total, so one huge match among
small ones is not guaranteed a host later. A start on named hosts used to skip admission, which broke the reserve for everybody.

`tests/membership/admission.rs` fills 1,500 seeded fleets with uneven racks and capacities, cordons some survivors, and repairs in random
order, with and without spares. Real agents, one run each on a busy machine:

| Hosts, racks | Admitted | Frozen over 3 s | Longest freeze |
|---|---|---|---|
| 8, 3 | 40 | 0 | 0.15 s |
| 4, 4 | 26 | 0 | 0.15 s |
| 8, 2 | 33 | 0 | 0.21 s |
| 7, 4 | 41 | 0 | 0.13 s |

## Cordon and drain

One flag meant both "no new matches" and "leave this host". They are now two, and only a drain removes spares. For a repair, a cordoned host in another
rack comes before an open one in the same rack, since two members in one rack can be lost together. A drained host comes last, because it is about to stop.

A host cannot tell a repair from a start or a migration, so it accepts every seeding. Twice that let a match onto a host whose command had just returned,
before heartbeats had told the other hosts: a migration onto a drained host, and a first backup onto a cordoned one. Both commands now take at least 250 ms.

## Unusable hosts

A list of kernel features and mount options would always be incomplete, so the agent runs a program and restores its snapshots. The program is a
generated ELF file of 129 bytes. The executable of the agent, which `doctor` uses, would be copied into a cache at each check, and an upgrade replaces it.
`/bin/true` may be absent.

A failure at the start ends the agent, since it holds nothing. A later one only stops placement. Dropping the spares of such a host was rejected: a limit on
processes can hit all hosts at once, and the existing spares are then the only way to repair. A start whose process died runs the check before it answers,
so a broken program still gets its own error and is not tried on eight hosts.
