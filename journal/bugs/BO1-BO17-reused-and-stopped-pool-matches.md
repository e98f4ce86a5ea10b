# Matches of a pool that are reused or stopped

**Found by** an independent test, run by a model. Only BO17 needs a fault.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| BO1 | The logs and files of a match that had played and returned to its pool vanished, and its key took another match | A keeper removed every surplus match | It removes only one that was never allocated | `a_surplus_match_that_has_been_allocated_keeps_its_record_and_its_key` |
| BO6 | A match that had received the SIGTERM of a stop was allocated | It stayed `ready` until its end was recorded | The stop first shuts it down, and frees its index | `a_ready_match_leaves_its_pool_before_a_stop_signals_it` |
| BO13 | `match stop --timeout 30s` killed a ready Agones match after 10 s | A keeper stops each match that is shut down in a slot | The stop stores its deadline, for which keepers wait | The same |
| BR2 | A ready match that called `Shutdown` got a second SIGTERM, and SIGKILL after 10 s instead of 31 s | The same | The lifecycle notes that the program exits, and a keeper then waits | `a_keeper_does_not_stop_a_match_whose_program_shuts_down` |
| BO7 | From the 21st game on, every allocation of a match failed with 400 | The annotations of allocations add up, as in Agones, until the record is too large | A match that returns with over 24 KiB of them is replaced | `replaces_a_reused_match_that_is_full_of_earlier_annotations` |
| BO17 | After a restore, an earlier key got tokens for the game of a later one | The restored lifecycle lacks the return to the pool | A key of an unverified match gets `conflict` | `a_key_from_before_a_data_loss_does_not_get_a_match_that_may_have_been_reused` |
| BO15 | The example matchmaker forgot the players of a match that played on | It ignored `is_final` | It waits for the final event | `the_example_matchmaker_keeps_a_match_whose_loss_is_not_final` |

**What failed.** BO7 was first fixed in the allocator, which replaced a match that could not take the request. A pool prefers returned matches to new ones, so it was then empty for 10 of 30 allocations.
Dropping the keys of earlier allocations would differ from Agones.

BO6 was first fixed by deleting the slot. A second tester showed that the match then ran for good if the agent of the stop died (BR6;
`a_keeper_replaces_a_withdrawn_match_at_once_and_stops_it_after_its_timeout`).

**Cost.** A stop of a pool's match needs one more write to shard 0. After a data loss, a retry gets `conflict` also for a match that was not reused.
