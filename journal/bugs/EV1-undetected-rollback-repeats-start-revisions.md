# EV1: an undetected rollback gave the later match the lower start revision

**Found by** an independent test of [the fix of DR4](DR4-matches-ordered-by-wall-clocks.md), run by a model. That fix caused it.

**Symptom.** All agents restarted with a restored etcd, and a name was reused. A host that had missed the removal of the first match returned, and the second match was removed with its results.

**Cause.** The only later records on the running hosts were marked as removed, and those were never compared with the arbiter. So nobody detected the rollback, and the store issued its revisions again.

**Fix.** An agent compares a marked record too, unless it has seen the end in this run. An order that the clocks contradict also writes no tombstone.

**Rejected.** Keeping the stored record whenever revisions and clocks disagree: with wrong clocks, a listing would omit the later match until its hosts try again after the recovery.

**Cost.** After a restart, one more read for each removed match on the disk.

**What remains.** If no running host has any later record, the late host brings the earlier match back in place of the later one, which is not deleted.

**Test.** `the_record_of_a_removed_match_shows_a_rollback_after_a_restart_of_all_agents`.
