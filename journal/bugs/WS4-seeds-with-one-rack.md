# WS4: seven seeds in which a claim puts both members in one rack

**Found by** the check `SeparateRacks` of the simulator, in seeds 20,000 to 999,999 of commit c5645d6.

| Seed | Cause | Fix | Test |
|---|---|---|---|
| 746043 | A copy that had just begun in the rack of the primary hid the last resort, the host of the drifted backup | That host is considered first | `repair_prefers_the_host_of_the_backup_to_a_copy_that_has_just_begun_in_its_own_rack` |
| 481024 | A primary that had lost packets suspected all hosts, so its vote did not wait for the spare in the other rack | A suspicion does not count while the survivor is suspected too | `vote_waits_for_a_spare_in_another_rack_that_is_suspected_like_the_backup` |
| 528477 | Both spares had only pages, and the backup was told of those in its own rack | It is told of those in another | `backup_learns_of_the_pages_outside_its_rack` |
| 322227, 645215 | The check was wrong. A migration to a named host had already replaced the other spare | `was_spare_displaced` | `claim_passes_over_a_spare_that_has_retired_for_a_command` |
| 631331 | The check was wrong. The end of the match was stored, so the claim could not win | `has_match_ended` | The same |

The check also exempted a spare for good once any other member had named it. It now does so only while that spare serves that member exclusively.

| Further case | Cause | Fix | Test |
|---|---|---|---|
| Seed 628981 | The spare in the other rack fetched a file for over 100 ms after a partition | A fetch adds up to 250 ms | `vote_waits_for_a_spare_in_another_rack_that_fetches_a_file` |
| Seed 420988 | That spare finished a step of 1 s about 100 ms after the other | It gets half the time of that step more, up to 250 ms | `seed_420988_keeps_the_members_in_separate_racks` |
| A spare drifts twice | Its host was excluded, although it still had the only pages outside the rack of the primary | A repair that needs a snapshot uses them | `repair_uses_the_only_other_rack_although_its_spare_has_drifted_twice` |

**Limit.** The wait is bounded, so a spare that is over 350 ms late is still passed over. A migration separates the members afterwards.

**Cost.** Such a vote or failover waits up to 350 ms, and such a repair discards less than half a copy. A host whose spare has drifted twice can get the backup.
