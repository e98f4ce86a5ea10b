# K2 and K3: a failover without a spare must copy the match

**Found by** independent tests of a fleet under constant pauses and of client histories, run by a model. A crash froze matches for 4 to 26 s.

**Cause.** With one spare, a pause and a death together always need a copy while players wait. [Ordering those copies](F6-K2-order-of-copies.md) shortens most freezes, but bounds none.

**Fix.** A match that replays keeps [a second spare](../../docs/architecture.md#the-fourth-member) on a fourth host that has room. No commit rule changes. It is in no published load, so it
causes no refused start, and its host ends it before memory or CPU run short. A primary searches its cell for such a host four times a second; at one search in 5 s, the second case below still failed.

| Case, with a debug build on a busy machine | Before | After |
|---|---|---|
| 12 hosts, 288 matches of 32 MiB, 160 Mbit/s, constant pauses of 2 s, the loss of a rack and then of a host | 3 to 20 takeovers over 3 s in each of 6 runs, up to 26 s | None in 3 runs, and at most 1.1 s. In two runs, 3 other freezes lasted up to 3.2 s; they were not traced |
| The spare pauses, the primary crashes, and the backup pauses; 4 matches, 400 Mbit/s | 3.9 to 4.0 s | At most 1.5 s in 5 runs |
| K3: 64 MiB, 100 Mbit/s from the start of the match on, and the spare and the primary die 2 s later | 5.4 s | 5.4 s |
| The same, but they die 20 s later | Not run | Under 0.3 s in 2 runs |

**Still open (K3).** The copy for the second spare takes 5.4 s on that link, so it is incomplete at the crash. P1 allows no output without a second copy, and no order of copies moves 64 MiB in 3 s.
The same holds for a cluster of three hosts, or one without room. A start that waited for the second spare would pass this case. It was rejected: starts would queue behind the copies of the
lowest priority, and the same interval follows every failure.

**Tests.** `second_spare_serves_a_failover_that_cannot_use_the_first`, `second_spare_serves_a_failover_that_follows_another`, `pause_or_change_of_roles_needs_no_new_second_spare`,
`second_spares_give_their_memory_to_new_matches`, `pauses_stalls_and_two_rack_losses_freeze_no_match_for_3_s`, and the model check. Fault tests that obstruct the copy of a failover run
with `second_spares = false`, since they would otherwise have no copy to obstruct.

**Cost.** Where a host has room: a fourth process for each match, so a third more memory and match CPU, one more log stream from the primary, and a third more background copies after a death.
`second_spares = false` avoids all of it. Peer messages have new fields.
