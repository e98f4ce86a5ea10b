# WV1: `match migrate --to` never moves a match whose output drifts

**Found by** an independent test of the drift vote, run by a model. Each command failed within 2 s with "the other member was replaced during the migration".

**Cause.** The move puts a spare on the target, and the next repair for drift makes it the backup. The agent withdrew a request whose target had the other member, although the following repair frees that host.

**Fix.** After a repair for drift, the request is withdrawn only once the other member has been on the target for 10 s.

**Cost.** After a single drift that puts the backup on the target, the command fails 10 s later, and blocks other moves of that member meanwhile. It still fails if the next repair takes longer than 10 s.

**Test.** `a_migration_to_a_named_host_moves_a_drifting_match`.
