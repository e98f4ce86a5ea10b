# OL1: hosts with 0 to 519 primaries

**Found by** [the run on 400 hosts](../full-fleet.md#what-stands-in-the-way).

## The takeovers without a fault

| Trigger | From 0 to 29 s | From 31 to 69 s | Source |
|---|---|---|---|
| `unreachable_for_players` | 2,512 | 0 | One load machine whose network had failed. They were half of the 170 a second |
| `primary_slow` | 1,912 | 2,495 | 231 hosts. The median gap at the players was 85 ms |
| `host_failed` | 511 | 1,236, with 32 of a real failure | 93 hosts, after a median silence of 65 ms. The median gap was 155 ms |

A real failure of a rack was detected after 74 ms at the median, so no timeout separates the two. A claim leaves within 2 ms of its verdict, which leaves nothing to withdraw.

## Why hosts stayed without primaries

I had expected that the rebalancer was too slow. But the hosts without primaries had the **most** members: about 760 at a mean of 600, with 230 to 300 backups and 250 to 400 second spares. They also had the least idle CPU.

A takeover makes the former primary the last member, which no published load counted, and with which the rebalancer could not change roles.
So the host looked a third empty, and was refilled with members of further matches. That made it slower, it lost its primaries again, and the cycle repeated. With four hosts nothing can be copied, and the host stayed without primaries for good.

The missing primaries were also made up with backups, since their sum is balanced. Such a host got twice its share of the takeovers of each failure, and 409 backups made one the target of [356 hand-overs](OL1-late-members.md).

## Fix

- A change of roles may use the fourth member.
- Heartbeats have the number of second spares. They count as processes once they are half as many as the others.
- The gain of a move includes the balance of the backups. That causes no move by itself.

Simulated, with 150 matches on each of 34 hosts. Host 0 loses its primaries three times, 40 s apart; in the last column once, and it is too busy to get any back.

| | Members on host 0, from 587 | Copies | Primaries of one of only 4 hosts | Backups on a host without primaries |
|---|---|---|---|---|
| Before | 1,014 | 427 | 15 | 313 |
| The first two | 636 | 49 | 144 | 314 |
| **All three** | 635 | 48 | 144 | 218 |

**Rejected.** Counting every second spare: they are drawn at random, which leaves hosts up to 11% from the mean, so every burst of starts would be followed by copies.
Not built: a hand-over straight to the fourth member. It would halve the moves, but players do not know its address.

**Cost.** One more number in heartbeats and liveness records. Each lost primary still takes two changes of roles.

**Tests.** `four_members.rs` among the membership tests of the core. The other tests there have three members, which hid this.
