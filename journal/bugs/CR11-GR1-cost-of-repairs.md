# CR11, GR1: the cost of the reconciler grows with the fleet

**Found by** a code review (CR11) and an independent test of limits (GR1), both by models.

**Symptom.** Each repair listed all hosts in etcd. The runs after a restart took 25 s for 11,200 results.

**Cause.** Candidates came from the arbiter, each run for a lost match asked every host, and each finished task sorted all due matches.

**Fix.** [The schedule](../results-repairs.md) has an ordered queue, and starts runs only for the matches that a change affects. Candidates come from the membership table.

**Test.** `a_change_of_a_host_starts_runs_only_for_its_matches`, `the_repair_of_a_lost_match_with_a_manifest_asks_only_its_holders`.
