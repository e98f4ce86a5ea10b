# A removal was confirmed before any host knew of it

**Found by** a model, which read the code after [a large restore](../full-fleet.md#the-promises) had listed 337 ended matches.

**Symptom.** `match remove` succeeds, and etcd is restored from an earlier snapshot at once. The match is listed again, although its hosts have run throughout.

**Cause.** Only the hosts with the results can repeat a removal. The agent told them after its response, and first read their addresses from etcd. If etcd or that agent stopped in between, none was told.

**Fix.** The addresses come from the request itself and from heartbeats. The response waits until one host has answered, for at most 1 s.

**Cost.** One round trip for each removal, and 1 s if all its hosts are silent. It saves 8 reads in shard 0.

**The 337 matches** are probably not this bug. The load ended 40 s after the restore, and shard 0 refused removals by name until then; see [the restore](../restore-at-scale.md). 271 stops returned in that time, and a run without a restore left 88 ended matches.
The load did not record its removals, so I cannot prove it. It now does, as `churn: removal`.

**Test.** `a_confirmed_removal_outlasts_an_immediate_rollback_and_the_agent_that_has_made_it`.
