# WS1 to WS3: placement passes over a better host when a match has two spares

**Found by** an independent test of the second spare, run by a model.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| WS1 | A drain moved a member to a cordoned or full host | Placement was asked about the host of only one spare, and its search skips both | It is asked about each | `migration_uses_the_second_spare_if_the_host_of_the_first_is_cordoned` |
| WS2 | Both spares stayed in the racks of the members | The copy that gives a match its third rack had the limits of a second spare | `Purpose::ThirdRackSpare` has those of a first one | `spare_returns_to_a_third_rack_that_has_no_room_for_a_second_spare` |
| WS3 | One refusing host kept a second spare from all others | No load shows the refusal, so its rack stayed the best | The search skips hosts that have refused, until it finds none | `host_that_refuses_a_second_spare_is_skipped_although_it_has_the_only_free_rack` |

**Cost.** A match without a third rack and without a second spare examines the whole host list once in 5 s.
