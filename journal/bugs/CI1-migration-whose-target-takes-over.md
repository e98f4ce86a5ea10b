# CI1: `match migrate --to` fails if its target takes over

**Found by** CI, twice: `a_migration_to_a_named_host_moves_a_drifting_match` failed within its first command. The same steps as a script failed 2 of 132 times, with
"its member has failed, and is not replaced yet" and the members `[target, source, …]`.

**Cause.** A drifting match has one usable follower at a time. If that is the target, it takes over, and the former primary becomes its backup. The replica counted its request as
complete once the target preceded it in the record. The handler demands that the source is neither primary nor backup, and reported a failure. A migration without a named host had a rule for this case, and the
simulator's test exempted it for a named one.

**Fix.** No migration is complete while the member is the backup. If its target has taken over, the member chooses another, as it does without a name.

**Rejected.** Never handing over to the target: a match whose only usable follower is there would not move.

**Tests.** `migration_continues_after_its_target_has_taken_over` forces the case. `primary_that_drifts_in_every_tick_can_migrate` has lost its exemption.
