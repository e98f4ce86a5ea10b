# C2 and K9: freezes in the simulator that no check reports

**Found by** an audit of the tests, run by a model. The fleet test bounded only the median freeze, with one seed. In generated scenarios, any impaired path
suspended P5 for all matches, and any fault restarted the 3 s of all.

**The fleet.** Two tests check every freeze against 3 s. With pauses and one spare, seeds 0, 3, 4 and 12 of the first 16 had freezes of 4.4, 4.8, 3.04 and 3.04 s at `2dc5325`.
With [a second spare](K2-K3-second-spare.md), all 64 seeds pass. If the only surviving member is paused several times in a row, the test counts one pause, since P5 needs a running member.
One of the 64 seeds needs that rule: seed 38 had a freeze of 4.4 s, and no other exceeded 2.8 s.

**Generated scenarios.** A fault restarts the 3 s only for its match, or for the matches that use its host. An impaired path suspends P5 only if the match uses both ends: the arbiter,
the players, and the hosts of its replicas and transfers. The stricter check found no violation in 50,000 seeds.

**Test.** `pauses_stalls_and_two_rack_losses_freeze_no_match_for_3_s`, `detects_a_late_resumption_during_faults_of_an_unused_host`.

**Three checks had lost strictness during other fixes.**

| Check | Loss | Now |
|---|---|---|
| `yields_only_to_a_repair_that_advances_and_only_for_a_bounded_time` | It covered only received chunks, and half of the yield time | Both directions, and both bounds to the nanosecond. A wait no longer exceeds them by a poll interval. The bounds stay at 700 ms and 1 s, since 20 ms caused [F6](F6-K2-order-of-copies.md) |
| `NoFalseReconfiguration` | It excused a separation of racks after a start or a migration | The original condition |
| `sealed_member_without_a_candidate_retires_when_it_is_omitted` | Its migration lasted 400 ms instead of 100 ms, so it was withdrawn long after the seal | It is withdrawn 0 to 100 ms after the seal, in five variants. The seal must come within 250 ms: the [comparison of memory](K10-hand-over-to-different-memory.md) runs steps of 25 ms on three replicas in turn, so 100 ms never reach it |

## One spare

A second reader, a model, found that the second spare had taken one replaying spare out of all generated scenarios and fleet tests. Half of the replaying matches of the generator now have one,
and two fleet tests run both ways. With one spare under pauses, the check of 3 s is expected to fail (K3).

The test of verdicts under pauses runs only with two spares. With one, its bound of 260 ms on the median fails: 452 ms for the second loss. Over seeds 0 to 7, that bound failed in 0 of 16 losses before
the second spare, in 2 now with one spare, and in 1 with two. The median depends on which host is paused at the loss. Over seeds 24 to 71, the median exceeded 260 ms in 3 of 96 losses on f525bdb,
and in 11 of 96 on 7bd72fa with one spare. Ten of these 11 affected at most 101 matches. The cause of the difference was not established.
