# Rebalancing by changes of roles

Unless stated, figures are simulated: `cargo test -p understudy-core --test membership storm -- --nocapture`, one seed, 150 matches a host. The simulation
rotates the roles at a failure, and takes 25 ms for a change of roles and 250 ms for a copy.

## Problem

A storm of 2 s pauses put almost all matches on two of eight hosts. There were two causes. Every pause stopped rebalancing until 5 s after its end, so
it never ran. And placement avoided every host that had paused lately, so the others got every new backup and spare.

## Design

A pause leaves the three hosts of a match the same and changes their roles, so a change of roles can undo it with one claim. Each agent scores the moves of its own
members by how much they lower the sum of `excess² / mean` over primaries, members and processes. A move also needs a host outside the tolerance, which
keeps churn from causing any. Only a copy changes the number of processes, and it drops the spare, so it is made by a member of a match whose spare is on the overloaded host.

Eight hosts, 200 pauses of 2 s at intervals of 3 s, each paused host avoided for 32 s. The rows are cumulative.

| Change | Most primaries on a host | Changes of roles | Primaries 62 s after the storm |
|---|---|---|---|
| A move every 400 ms | 432 | 5,204 | 72% from the mean |
| A move every 100 ms | 363 | 24,004 | 4% |
| **Avoidance ends at a third of the cell, not at half** | 311 | 27,784 | 5% |

The storm itself causes about 60,000 failovers, so balance adds almost half as many short reconfigurations. I accepted that, because a host with three times its primaries
sends three times its traffic, and loses them all at its next pause.

## What failed

- With one interval for all moves and changes of roles first, an empty host got no copies during a storm. Copies now have their own interval, and go first when due.
- Hosts at the mean gave primaries to an empty host until they were unbalanced themselves. I forbade every move that takes its source below the tolerance, and then a host with
  too many primaries and few backups could shed nothing (12.7% from the mean). A change of roles may now cause a deficit of members, which another one corrects.
- I guessed that spares should be drawn in proportion to the deficit of a host. If paused hosts lose all their spares, that lowered the most processes on a host only from
  842 to 818 (mean 450), and raised the imbalance after a rack loss from 2.4% to 4.4%. It is not kept. The peak is now 800; it is 452 if paused hosts return as spares.
- Spares that were chosen as in a burst left 900 hosts with 12 matches each so uneven that 218 copies followed. The least loaded of four gave 30.

## A rack loss

Spares go to the host with the fewest processes, so the survivors need almost no moves.

| Hosts, racks | Imbalance of processes / primaries after the loss | Changes of roles | Copies | Copies when the rack returns empty |
|---|---|---|---|---|
| 40, 20 | 2.4% / 3.7% | 0 | 0 | 869 |
| 40, 5 | 2.0% / 7.2% | 16 | 0 | 3,425 |
| 12, 4 | 0.8% / 4.5% | 0 | 0 | 1,284 |

With two racks, half of the moves to the spare would put both members in one rack. A paused host then needs 188 copies, which start after 60 s.

## Real agents

`understudy bench storm --hosts 8 --matches 96 --profile small --shards 1 --duration 75 --rest 60 --control-duration 0 --seed 1`, one run each on a busy machine, so provisional.
Both ran with spares that only stage pages, where a migration does not always leave its host as the spare.

| | Primaries after the last pause | 60 s later | Freeze p99 / maximum |
|---|---|---|---|
| `39055b7` | 0 to 86 | 1 to 70 | 138 ms / 140 ms |
| Changes of roles | 0 to 19 | 11 to 14 | 143 ms / 1,617 ms |

One match had the long freeze, and its cause is not known. Pauses now often coincide with a migration, which is the likely one. A second storm, of 20 pauses with 160
matches and 948 migrations, had no freeze over 0.15 s, and two more with 50 pauses each had none over 0.31 s.

## Forty real hosts under constant pauses

With a pause of 2 s every 2 s, 40 real hosts ended with 0 to 445 primaries each, where the mean was 150. I suspected the 0.5 s without moves after each failure, and
copies that block changes of roles. The logs of that run show another cause. During the pauses, the fleet had about 190 failovers and 35 moves a second. A change of roles took
63 ms at the median and 171 ms at p90, before the notice to the leaving member, where the simulation assumed 25 ms. Four times that duration gave a median of 0.57 s between two moves of a host.

A host gains primaries at every pause of a partner, and loses them only by its own pause or by a move. The host that has not paused for longest thus ends with
all its 450 processes as primaries, unless it sheds about two a second.

`slow_moves_keep_up_with_a_pause_every_2_seconds` simulates that fleet for 100 pauses, with changes of roles of 60 to 250 ms and copies of 1 to 5 s. Each cell gives two runs: a paused host
returns as the spare of all its matches, or of half. There are 28,800 failovers in each.

| Rule | Most primaries on a host | Moves |
|---|---|---|
| One move at a time (former) | 310, 421 | 9,039, 7,732 |
| Copies and slow moves block no change of roles | 305, 386 | 8,972, 8,985 |
| And no interval by duration for a host with 15% too many primaries or members | 194, 196 | 16,258, 25,165 |
| The same for 15% too many primaries only | 195, 190 | 15,374, 21,086 |
| For 25% too many primaries or members | 206, 202 | 12,021, 19,651 |
| **For 25% too many primaries only** | 207, 205 | 12,006, 16,031 |

Each move holds the output of a match for one claim, so I chose the rule with the fewest moves that bounds the excess. Paused hosts are still refilled at the former rate: 5 of the 40
are below half of the mean at any time.

In another run on those machines, one host had 32% steal time. Most partners judged it failed every 20 to 60 s, which is too rare for the avoidance of the detector to grow,
and the rebalancer refilled it each time. Placement now remembers failures for 3 minutes. The count is compared with the other partners, since in a storm every host has several.

Real agents on three cores of a busy machine, so provisional: `understudy bench storm --hosts 10 --matches 300 --profile small --players 1 --input-rate 10 --shards 1 --duration 60 --interval 2.2 --rest 20
--control-duration 0 --seed 1`. The mean is 30 primaries, and every promise held in each run.

| Build | Most primaries at the peak | After the last pause | 20 s later | Freeze p99 in ms, affected and unaffected |
|---|---|---|---|---|
| `93dae50`, release profile | 103 | 6 to 77 | 18 to 43 | 413, 433 |
| The same again | 109 | 4 to 109 | 5 to 50 | 368, 441 |
| `2aa6c82`, dev profile, at a load average of up to 180 | 60 | 16 to 33 | 28 to 31 | 876, 565 |
| `39df14a`, dev profile, with other changes to failovers | 60 | 23 to 32 | 27 to 32 | 314, 235 |

The freezes mostly follow the noise of the machine, so they do not show what the further moves cost.

## Five matches a host

`bench storm` with 40 matches on 8 hosts ended 20% from balance. That is one primary or two members. In 20 simulated seeds, hosts ended with 2 to 7 primaries, because hosts with a mean below 10 must differ by 4 for a move.
Lowering that to 2 after 30 s gave 3 to 6 primaries, and exact balance in 6 seeds. It would also answer most ends of a match on a lightly loaded cluster with a move, so I did not keep it.
