# Zones, and copysets against random member sets

## Problem

Placement knew only racks. With nine racks in three zones, a quarter of all pairs of racks are in one zone, so the loss of a zone
took both members of about 8% of the matches. A quorum does not help. In a simulation of 60,000 matches with four members placed by rack,
a zone lost 5,535 matches, against 7,162 with two members; placed by zone, it lost none with either.

## The rule

`placement/crowding.rs` ranks a host by what it would share with the other copies, in this order:

1. The copies in its zone beyond two. Two of four members are a seal quorum.
2. The copies in its rack.
3. The copies in its zone.

The zone comes first, because a third copy there lets one failure lose the match, whereas a second copy in a rack needs two failures.
All three costs are convex, and racks nest in zones, so choosing one host at a time is optimal. `tests/membership/planner.rs` compares that
with all subsets, on 3,000 uneven fleets. Without zones the rule is the earlier one: 20,000 simulator seeds gave the same 32,694
reconfigurations and 3,071,646 updates before and after.

| Option | Result |
|---|---|
| Name each zone as one rack | Works without code, and lost no match. But two copies in a zone may then share a real rack, and admission reserves a third of the fleet |
| Compare the zone where one is declared, and otherwise the rack | The smallest change. A fleet of one zone would lose all separation by rack, and so would one of two zones after the loss of one. Not built |
| **Three levels: same rack, same zone, separate** | Chosen. Each preference among spares compares levels instead of a flag |
| The zone only in the host record | Match records would stay shorter, but a replica chooses among its spares without the host list. Not built |

The zone is therefore part of `HostIdentity`. A host with a zone is stored as an object instead of an array, which release 0.2.0 reads: a real
agent of that release listed matches whose members had zones. It rejects `zone` in its own configuration, by name.
Clouds repeat rack names in each zone, so racks of one name in different zones count as different.

Admission still reserves room for a rack only. A reserve for one of three zones would cost a third of the fleet, and the surviving spares already hold their memory.

## The planner

`placement/planner.rs` maps the copies of a match and the eligible hosts to one move. A set that is complete moves only if that
reduces the first two costs, or the third for fewer than four members: 2 + 2 in two of three zones is as safe as 2 + 1 + 1, and not worth a copy.

The first version tried to replace only the most crowded follower. A test of 20,000 random starting states found a set that stayed with two shared racks
where one was possible, since only the other follower had a better host. It now tries each follower.

## Three members in three zones

On [400 busy hosts](where-the-time-goes.md#the-promises), six matches did not resume after a zone. Such hosts refuse fourth members, so a match that loses one of 2 + 1 + 1 may keep 2 + 1, which the planner accepted.
The pause of one of three members removes it at once, since a commit needs all three. That can leave two members in one zone.

In the simulator, all of 12 hosts refuse fourth members, one member dies, 18 s later one pauses, and 400 ms later the zone of the primary dies. There are 120 runs, for each choice of the two members.

| Option | Result |
|---|---|
| Accept 2 + 1 | 8 matches lost |
| **Three members move to three zones** | None lost. The move is a third copy, which no limit on CPU refuses. The longest gap is 1.8 s |
| Admit a fourth member above 60% of the CPU where it is the only one in its zone | It adds load to busy hosts for good, and the move adds none. Not built |
| Keep the paused member if the other two share a zone | Each such pause would freeze the match for its whole length. Not built |

A match is still exposed in the seconds before its move, and with two zones. Whether the six matches had 2 + 1 is not known.

## Copysets

`cargo run --release -p understudy-core --example compare_copysets` places 60,000 matches of four members on 400 hosts, in 20 racks, 3 zones and 12 cells.
Primaries are even, and each match takes the least loaded of four sets that contain its primary. "Copysets, n" divides each cell into sets n times.
A triple is fatal if it holds three members of some match. All figures are computed, for one seed and a fleet without repairs.

| Policy | Sets | Fatal triples of hosts | Matches lost with one | Fatal triples of racks | Matches lost with one | Copies on a host | Most takeovers on one host | Most copies from one host |
|---|---|---|---|---|---|---|---|---|
| Random in the fleet | 59,993 | 2.23% | 1.0 | 92% | 229 | 597 to 603 | 6 | 10 |
| **Random in the cell** | 51,682 | 0.52% | 4.4 | 92% | 229 | 582 to 650 | 21 | 49 |
| Copysets, 16 | 1,607 | 0.057% | 40 | 91% | 231 | 585 to 644 | 44 | 131 |
| Copysets, 8 | 811 | 0.030% | 77 | 84% | 251 | 584 to 644 | 61 | 154 |
| Copysets, 4 | 409 | 0.015% | 149 | 69% | 307 | 570 to 659 | 78 | 193 |
| Copysets, 2 | 207 | 0.008% | 291 | 48% | 439 | 452 to 784 | 89 | 239 |
| Copysets, 1 | 107 | 0.004% | 561 | 31% | 690 | 195 to 1,050 | 94 | 244 |

The last two columns are the worst over all deaths of one host: the matches that one backup takes over, and the copies that one primary sends.

- The guess was that fewer sets lose fewer matches. They do not: three hosts lose 0.023 matches on average in every row, and three racks 211. Copysets make a loss rarer, and larger by the same factor.
- Matches are independent, so one loss of 149 is no better for players than 34 losses of 4.4.
- Cells already are coarse copysets, and make a loss 4 times rarer than a choice in the whole fleet.
- Balance needs about four divisions. The busiest survivor then has 3.7 times the takeovers, which are inside the freeze, and sends 3.9 times the copies.
  At 32 MiB and 1 Gbit/s, 193 copies take 52 s and 49 take 13 s, against a target of 15 s.
- Copysets also decay: each repair makes a new set, unless all matches of a set move to one host, which concentrates the copies further.

Random choice in the cell stays. Matches that share all four hosts could share datagrams and wake-ups, which this comparison does not measure.
The planner takes its hosts in the order of the caller's preference, so copysets would need no change to it.
