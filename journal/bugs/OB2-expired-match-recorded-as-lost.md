# OB2: a match that has expired since the backup is recorded as lost

**Found by** an independent test of restores, run by a model. [The first fix](OP9-OB2-BO11-restored-records-never-settle.md) covered only a fleet in which all hosts report and a member's agent still runs.

**Symptom.** A backup that is older than the retention time shows matches as running that have long ended. With one dead host or a restart of the agents, each became `lost`, with an event and empty logs.

**Cause.** The hosts deleted every trace of a match with its results, so an expiry looked like the loss of all its disks.

**Fix.** A host appends the id to `expired-matches` when it deletes the results of a match whose record is gone for good. Before an agent or `accept-records` records the loss of a match without an end, it asks the hosts of its members.
An agent also asks about each match that it reads as unverified or lost. It does neither for a match that is younger than the retention time. One positive answer deletes the record and writes its tombstone.

| Rejected option | Reason |
|---|---|
| Infer the expiry from disks that are older than the match and lack it | With two dead hosts the match may have moved to them, and a large fleet usually has two |
| Each host writes the tombstones of its log in a recovery | That is 21,000 reads for each host and day, unless it knows the time of the backup. It also misses a rollback that nobody has detected |
| Longer tombstones in the arbiter | They roll back with it |

**Cost.** One append without a sync for each deleted copy, and at most 4 MiB on each host. One request to each member's host for an old match that is lost or unverified.

**Hosts that the backup does not name.** The match, or its results, can have moved since the backup, as in each drain. So all other hosts are asked too, just before the loss of an unverified match is recorded, or that of one whose members' hosts are all down or removed.
That costs one request to each host for such a match, and none for the reads of it. `an_expired_match_is_not_lost_if_only_a_host_to_which_it_has_moved_since_the_backup_remains` shows it.

**What remains.** If no host that had its results answers with its disk, the match is recorded as lost, and its logs exit with 1. The backup and every remaining disk are then the same as if the match had died with those hosts, so no rule can tell.
Deleting such a match instead would hide real losses. `an_expired_match_is_not_lost_although_no_host_that_has_had_it_remains` is expected to fail.

**Tests.** `a_match_that_has_expired_since_the_backup_is_not_lost_after_a_restart_of_all_agents`, `accept_records_does_not_record_the_loss_of_a_match_that_has_expired_since_the_backup`.
