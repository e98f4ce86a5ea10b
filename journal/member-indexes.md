# What the index of a member means

With the quorum, all followers do the same work. But `replica_capacity`, `second_spares`, admission and `match migrate` were defined by the roles primary, backup, spare and second spare, and scripts depend on them.

## Accounting

| Option | Result |
|---|---|
| Count every member against `replica_capacity` | Rejected: an unchanged `agent.toml` would admit half as many matches |
| Count the follower that verifies as the backup | Rejected: that role moves without a claim, so loads would change at any time |
| Count by the index in the record | Chosen. Admission and its tests are unchanged, and every replica knows its index |

## Migration

"Replace the member by a learner" cannot complete when every host has a member, which is so in each cluster of up to four hosts. A migration therefore gives the *index* of the member to another host:
by a copy if a host is free and no more crowded, and otherwise by an exchange with a spare, which is one claim with the same set. For the same reason a primary that departs becomes the second member, not the last.
The cost is two claims for a change of roles, where the old protocol needed one.

## Three of four members in one zone

Four members need two for a seal, and three need one. So 2 + 1 members survive the loss of either zone, and 3 + 1 do not. Placement refuses that fourth member, and the primary evicts one that has come about.

## What failed

- The first port remembered only the staged host. With `--spare pages`, a replaced member that returned then got a whole pass or none, and eleven simulator tests of 256 MiB matches failed. Its host now becomes the staged one.
- A whole copy for a fourth member delayed the repair of a returned primary by up to 5.7 s, since a primary sends one copy at a time. It now yields.
- A failed copy made its target the last resort for 60 s, also when a later primary had displaced the copy, or the target was only paused. The host with the pages was then passed over. A new epoch or a verdict now clears that.

## Not done

- A takeover forgets the target of a partial copy.
- The only follower is overwritten in place, so the match has one process during that copy. A second process beside it would need twice the memory, and a whole copy.
