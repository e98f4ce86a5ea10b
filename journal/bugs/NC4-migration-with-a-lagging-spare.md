# NC4: a migration freezes a match while its spare catches up

**Found by** an independent test of replication, run by a model. After a pause of the spare's host, a migration froze a busy match for 6 s.

**Cause.** The member sealed once the spare had reached the step at which the catch-up began. The match had played on since.

**Fix.** A planned move seals only if the steps after the spare's current one took at most 30 ms on the member.

**Test.** `migration_seals_only_when_its_spare_is_close`.

**Cost.** The move waits until the spare has caught up.
