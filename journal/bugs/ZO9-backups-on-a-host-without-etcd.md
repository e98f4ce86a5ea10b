# ZO9: a drain moved backups to a host that had lost etcd

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** One crash of a primary then froze its match, since the backup could not claim an epoch.

**Cause.** A missing liveness record was only the weakest preference of placement. `Purpose::PromotedSpare` has one candidate, so it ignored that. A new spare
preferred the host for a third rack, the preference ended if it covered a third of the partners, and nothing moved a spare or a backup off the host.

**Fix.** Such a host is isolated (`placement/connectivity.rs`): a last resort for every role, and no target of the rebalancer. After a second scan, a primary moves its backup
off it, and replaces its first spare there. Separate racks still come first, since the loss of a rack loses a match, while this fault only pauses it.

**Tests.** `connectivity.rs` in the membership tests of the core, and `isolated_hosts.rs` in the simulator.

**Cost.** Up to two copies for each match with a backup or a spare on the host, and one more scan of the liveness records by each agent that hears it.

**Primaries.** The first fix left them, since a primary could not tell its fault from an outage of the arbiter. With the heartbeats of [ZL2](ZL2-host-without-one-shard.md) it can, and plans its own
hand-over (`MoveReason::IsolatedPrimary`) after a random delay of up to 5 s. That also precedes the move of a backup that asks to leave, which the primary could never claim.
`isolated_primary_is_replaced_before_its_backup_fails` and three more tests in `isolated_hosts.rs` fail without it.

**Limit.** Detection takes 10 s. A failure of the other member before the move freezes the match, and a takeover in that time can name a spare on the isolated host.
That concerns only two members: with three or four, `match_survives_two_crashes_before_the_isolation_of_its_spare_is_detected` passes. The heartbeats have cut that time from 22 s. Much less would move matches after
ordinary events: an agent pauses its probes for 2 s after an error, and learns of a new shard within 6 s.

If the only other rack is isolated, its member stays, and a drain of the other member's host waits. Letting the backup move to the rack of a primary that asks to leave completes that move in the simulator.
It was rejected: both members share a rack until the second move, for a drain that loses nothing by waiting. `primary_can_leave_while_the_only_other_rack_is_isolated` is expected to fail.
