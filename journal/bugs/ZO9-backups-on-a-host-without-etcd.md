# ZO9: a drain moved backups to a host that had lost etcd

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** One crash of a primary then froze its match, since the backup could not claim an epoch.

**Cause.** A missing liveness record was only the weakest preference of placement. `Purpose::PromotedSpare` has one candidate, so it ignored that. A new spare
preferred the host for a third rack, the preference ended if it covered a third of the partners, and nothing moved a spare or a backup off the host.

**Fix.** Such a host is isolated (`placement/connectivity.rs`): a last resort for every role, and no target of the rebalancer. After a second scan, a primary moves its backup
off it, and replaces its first spare there. Separate racks still come first, since the loss of a rack loses a match, while this fault only pauses it.

**Tests.** `connectivity.rs` in the membership tests of the core, and `isolated_hosts.rs` in the simulator.

**Cost.** Up to two copies for each match with a backup or a spare on the host, and one more scan of the liveness records by each agent that hears it.

**Limit.** A primary on such a host is not moved. It cannot tell its fault from an outage of the arbiter, and its backup has no message that requests a hand-over.
`isolated_primary_is_replaced_before_its_backup_fails` shows that, and is expected to fail.
