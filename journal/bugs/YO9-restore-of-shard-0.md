# YO9: after a restore of shard 0, starts failed for names that no listing showed

**Found by** an independent test of the operator's tools, run by a model.

**Cause.** The restore removed the pointers to records of other shards. Only a start that chose the same shard found such a record.

**Fix.** Each agent writes the missing pointers when it starts. Deleting the records was rejected, since their hosts still have results.

**Tests.** `a_restarted_agent_lists_a_match_whose_pointer_shard_0_has_lost`, `restores_missing_pointers_and_keeps_the_records_of_the_root`.

**Cost.** In a fleet with added shards, one more listing of the matches at each start of an agent.
