# A start returned another match, failed wrongly, or recreated a removed match

**Found by** independent tests of the operator API and the arbiter, run by a model. The last row is from the project's own manual.

| Symptom | Cause | Fix | Test in `late_starts.rs` |
|---|---|---|---|
| A stale generation returned a later match | Only a creation checked the removal log | The search for an earlier start checks it too, and the wait for protection keeps to one match id | `a_request_from_before_a_removal_is_refused_by_every_agent` |
| A start of an expired name failed with 409 | The start removed the expired record after it had read the generation | The read of a generation first removes it | `a_start_replaces_a_lost_match_whose_retention_has_passed` |
| A start failed and left a record | The program listened, was protected, and exited before the response | The start returns the ended match. Removing the record would delete the results of a program that ran | `a_start_whose_program_exits_after_it_listens_succeeds_or_leaves_no_record` |
| A start without a generation recreated a removed match | It waited in the socket of a paused agent | For 2 s after a pause, the agent answers 503 if the removal log of the name has changed since before the pause | `a_request_without_a_generation_that_waits_in_a_paused_agent_recreates_no_match` |

An agent cannot tell a request that the network has delayed from a new one; only the generation covers that. Requiring one would break existing callers.

**Cost.** One more read for a generation, and one for a repeated start. A timer of 25 ms in each agent.
