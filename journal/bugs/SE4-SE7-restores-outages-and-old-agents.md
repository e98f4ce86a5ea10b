# SE4 to SE7: a name after a restore, `--follow` without the arbiter, and remainders of earlier releases

**Found by** an independent test of the operator's tools, run by a model, as leads. Each was then reproduced.

| Id | Symptom | Cause | Fix | Cost |
|---|---|---|---|---|
| SE4 | After a restore, a removed match or its pointer hid a later match of the same name in another shard | A pointer was restored only where shard 0 had no key | The earlier record or the dangling pointer is deleted first | Wall clocks decide which is later. A hidden earlier match stays in its shard |
| SE5 | `match logs --follow` exited with 1 after 2 minutes without an arbiter shard, while the match played on | That outage counted towards its timeout | It does not | The command waits as long as an agent answers without its arbiter |
| SE6 | `--prepare-stop` did not drain an agent of 0.1.0 on a host that cannot reach its own advertised address | A refused connection counts as an exit | It uses the loopback address if the API is bound to all addresses | None |
| SE7 | An agent without privilege never removed results with a read-only directory that 0.2.0 had unpacked | Removing an entry needs write permission for its directory | After `EACCES` it gives the owner all permissions for each directory | None |

**Tests.** `the_latest_match_of_a_name_is_visible_after_a_restore_of_any_shard`, `an_outage_of_the_arbiter_does_not_count_towards_the_timeout_of_follow`,
`an_agent_of_the_first_release_is_drained_without_its_advertised_address`, `removes_directories_without_permissions_and_follows_no_link`.
