# YS7: `match migrate --to` fails for a match whose threads are preempted

**Found by** an independent test of the fix of [WV1](WV1-migration-of-a-drifting-match-to-a-named-host.md), run by a model. Half of the commands failed with "the other member was replaced during the migration".

**Cause.** As in WV1, a repair made the spare on the target the backup. The request waited for the next repair only after a drift.

**Fix.** It also waits after a preemption, the only other repair that the program itself repeats.

**Cost.** If no further preemption frees the target within 10 s, the command still fails, 10 s later than before.

**Test.** `a_migration_waits_for_its_target_after_a_repair_that_the_program_has_caused`.
