# Rare races of the choice of racks and of the drift vote

**Found by** a long run of the simulator on commit 7bd72fa. In one seed the record contradicted an exit status. In the others a claim put both members in one rack, or a match froze for over 3 s.

| Seed | Cause | Fix | Test |
|---|---|---|---|
| 747775 | A takeover won after an exit, and its process failed before it had committed the sealed steps. An abort then replaced the exit status | A new primary commits them at once | `abort_keeps_the_exit_status_after_a_takeover_whose_process_has_failed` |
| 336267 | An offer of pages from another rack kept a takeover from asking the second spare | Only a replaying spare does that | `offer_of_pages_in_another_rack_does_not_hide_the_second_spare` |
| 138145, on 4bf0d65 | A repair avoided a draining host, and cancelled each copy because that host had most pages. The match froze until the drain ended | Those pages cancel no such copy | `pages_on_a_draining_host_do_not_restart_the_copy_that_avoids_it` |
| 509279 | A migration was withdrawn, and the primary published another spare. The backup still acted on the request, and named that unverified spare | The request names its spare | `withdrawn_migration_does_not_name_the_spare_that_it_has_not_chosen` |
| 174501 | A takeover continued a copy that had just begun in its own rack | Placement is asked first, unless that host has most pages | `takeover_does_not_continue_a_copy_that_has_just_begun_in_its_own_rack` |
| 186202 | The first spare was in the rack of the primary, and happened to be recent enough for a repair | The repair copies to the spare in another rack | `recent_copy_in_the_rack_of_the_primary_does_not_displace_a_spare_in_another` |
| 630395 | A repair published the second spare as the first, so a competing backup knew only that one | The two change roles | `backup_that_competes_with_a_repair_knows_both_spares` |
| 280687 | A backup won a vote, and sealed while its process was stopped. It could then not report that | It seals only if its process is idle, or has started a further step | `backup_that_hangs_after_it_has_won_a_vote_does_not_seal`, `backup_that_is_never_idle_takes_over_after_a_vote_on_memory` |
| 500957, 503447 | With `--spare pages`, a vote waited 15 s for the absent spare of a migration | It waits 1 s | `vote_waits_1_s_for_the_spare_of_a_migration_in_the_mode_pages` |

In these seeds the check `SeparateRacks` was wrong, since the claimant could not use the spare in the other rack.

| Seed | That spare | Test |
|---|---|---|
| 43340, 62453 | Had long been dead, and the check panicked | `repair_in_one_rack_passes_over_a_spare_that_has_long_been_dead` |
| 219947, 569459 | Had drifted, and the other spare had confirmed the claimant | `takeover_passes_over_a_spare_in_another_rack_that_has_drifted` |
| 230608 | Was partitioned from the primary, which held the vote | `vote_passes_over_a_spare_in_another_rack_that_the_primary_cannot_hear` |
| 831244 | Had been named by a claim of the other member | None |
| 399107 | Was not ready yet, so the backup did not know of it | None |

**Open.** 
Seeds 235988, 466152, 785075 and 849342 have [their own entry](TC1-failed-winner-of-a-vote.md).

**Cost.** `ReplaceMe` has a new field. The repairs of seeds 174501 and 186202 wait for a copy to another rack.
