# WS4: a repair puts both members in one rack although a spare is in another

**Found by** an independent test of the second spare, run by a model. With three racks and a program that drifts, the members shared a rack for 5 to 10% of the time. The loss of that rack then lost the match.

**Cause.** With one spare, placement alone decided the rack. With two, each path chose among them without regard to racks: the snapshot after a drift or a preemption, the claim of a failover,
and the vote that replaces a primary, which kept whichever spare answered first.

**Fix.** All three use `RackPreference` in `replica/rack_preference.rs`, and a migration orders the spares by the same predicate. A repair makes the second spare a candidate if only that one is in another rack.

**Still possible.** A spare in the rack of the survivor is used if it alone replays or has most pages, or if the other is over 100 ms later. Players would otherwise wait for a copy. A migration then separates the members.

**Cost.** With two racks, half of the failovers attach the second spare after the verdict, which takes a few round trips. If that spare has just hung, the freeze is 100 ms longer.

**Tests.** The property `SeparateRacks` checks every claim in the simulator. Also `repairs_for_drift_keep_the_members_in_separate_racks`, `repair_for_a_preemption_keeps_the_members_in_separate_racks`,
`successor_of_either_member_is_the_spare_in_another_rack` and `failover_does_not_wait_for_the_spare_in_the_lost_rack`.
