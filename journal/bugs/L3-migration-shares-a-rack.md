# L3: a migration puts both members in one rack

**Found by** an independent test of replication, run by a model. With two racks, a drain put both members of 8 matches in one rack, and the loss of that rack lost all 8.

**Cause.** The leaving primary chooses the host, and placement excluded the local rack instead of the rack of the member that stays. Every migration then counted as the operator's choice, so nothing separated the members.

**Fix.** The request for a migrated backup carries the rack of the member that stays. Only a command that names the host of the backup exempts it from separation. The claimant knows that name,
and it is the primary of the whole epoch, so the record needs no field.

**Test.** `migration_keeps_the_members_in_separate_racks`, `members_stay_in_the_rack_that_the_operator_has_named`.

**Cost.** With two racks, the migration of a primary copies the match, because the spare is in the rack of the backup.
