# The assertions that changed after 2517e9da

**Problem.** The switch from two members to the quorum rewrote many tests. Each fault that they had covered needs a test as strict.
The reader was a model that had written none of the changes.

```sh
git diff 2517e9da 53721f8a -- '*/tests/*' '*/tests.rs' audit crates/understudy-sim/src/checker | grep -cE '^-\s*assert'
```

**Method.** A script joined each of those 328 lines to its whole statement, and discarded it if a function of the same name still has that statement.
The rest were read test by test, and all lines of a test count under its worst verdict. Where a test was weaker, its former condition was tried on the present code.
"As strict" comes from reading, not from planted defects.

| Verdict | Lines |
|---|---|
| Only moved or indented | 28 |
| A list of imports | 2 |
| [As strict](#as-strict), under the same name | 107 |
| As strict, under another name | 66 |
| [Obsolete](#obsolete) | 41 |
| [Weaker, and restored](#weaker-and-restored) | 45 |
| [Weaker, and hid a bug](#weaker-and-hid-a-bug) | 2 |
| [Weaker, because the product is](#weaker-because-the-product-is) | 37 |
| **All** | **328** |

## Weaker, and hid a bug

Each has its test again, which failed at this reading.

| Lines | Test or helper at the release | What had changed |
|---|---|---|
| 1 | `preempted_spare_does_not_support_a_primary_that_skips_a_long_step` | It ran four members instead of three. **With three, the damaged primary wins** ([DT1](bugs/DT1-preempted-follower-of-three.md)) |
| 1 | `migration_uses_the_second_spare_if_the_host_of_the_first_is_cordoned` | Deleted. The follower on the cordoned host becomes the backup ([DT2](bugs/DT2-backup-on-a-cordoned-host.md)) |

## Weaker, and restored

All of these pass. Some had been loosened for a fault that was fixed later.

| Lines | Test or helper at the release | What had changed |
|---|---|---|
| 1 | `spare_on_a_cordoned_or_unusable_host_is_not_promoted` | Deleted. Now `no_replacement_goes_to_a_cordoned_or_unusable_host` |
| 6 | `moves_from_any_set_end_at_the_least_risk` | 5,000 seeds instead of 20,000 |
| 2 | `copy_of_a_withdrawn_repair_is_continued_for_the_next_spare` | Nothing showed that the repair had begun if players report the freeze, or that no takeover follows without them |
| 13 | `assert_replacement`, `assert_primary_is_outvoted`, `member_that_differs_from_both_other_replicas_is_replaced`, `outvoted_primary_is_replaced_after_an_arbiter_outage`, `outvoted_primary_does_not_compete_with_the_delayed_claim_of_its_backup`, `vote_waits_until_the_spare_has_run_a_long_step`, `vote_on_output_waits_for_a_paused_spare`, `vote_on_output_waits_for_a_dead_spare_until_it_is_forgotten`, `copy_of_a_damaged_primary_does_not_outvote_the_absent_spare_that_it_replaces`, `planned_move_does_not_replace_the_intact_replicas_with_copies_of_a_damaged_primary`, `spare_that_leaves_a_draining_host_votes_first`, `backup_that_is_never_idle_takes_over_after_a_vote_on_memory` | They had demanded one repair of the damaged member, and then accepted any number of takeovers, or no vote at all |
| 1 | `primary_that_drifts_in_every_tick_can_migrate` | It had 0.5 s more, and the former primary could stay although a host was free |
| 2 | `run_with_hang_after_vote` | Ten phases of a tick had become one. Now `winner_of_a_vote_that_stops_in_any_phase_of_a_tick_delays_the_match_for_at_most_2_s` |
| 1 | `spare_in_a_third_rack_replaces_a_former_member_in_the_rack_of_a_member` | Deleted. Now `member_in_a_third_rack_replaces_a_former_member_in_the_rack_of_another` |
| 1 | `gateway_keeps_its_session_through_failovers_and_migrations` | No fault of a backup had to change the members. Now only a pause or partition among four need not |
| 1 | `starved_backup_does_not_support_a_damaged_successor_in_a_long_step` | Merged into another test, whose drift precedes the step. It is back |
| 6 | `migration_keeps_the_members_in_separate_racks`, `run_in_racks`, `successor_of_either_member_is_the_spare_in_another_rack`, `repair_uses_the_only_other_rack_although_its_spare_has_drifted_twice`, `match_survives_the_loss_of_any_of_three_zones`, `no_repair_or_migration_puts_both_members_in_one_zone` | Three of four members could share a rack or zone in a record, and one test read only the last. Each record must again survive the loss of any (`can_lose_any_domain`) |
| 2 | `members_stay_in_the_rack_that_the_operator_has_named` | The member could leave and return |
| 1 | `spare_does_not_stay_on_the_host_of_the_backup` | The spare could be on the host of the backup |
| 3 | `primary_keeps_its_role_if_only_the_path_to_the_backup_fails`, `paused_primary_that_has_run_inputs_since_its_tick_becomes_the_spare_without_a_copy` | Only four members had to do without a copy |
| 1 | `backup_replaces_a_primary_that_stops_during_its_snapshot` | Two members were omitted |
| 4 | `assert_replaced_member_is_spare`, `paused_member_whose_log_is_a_prefix_becomes_the_spare_without_a_copy`, `primary_that_ran_ahead_becomes_the_spare_with_its_changed_pages` | Any number of failovers passed |

## Weaker, because the product is

These limits cannot return without a change of the protocol. The brackets name the known issue, or say that the changelog lists the cost.

| Lines | Test or helper at the release | Now |
|---|---|---|
| 1 | `balances_cells_whose_agents_scan_in_phase` | It passes only without follower sets, which the agent uses (CS1) |
| 1 | `a_background_job_delays_no_tick` | It bounded a measured gap by 45 ms. It now bounds the order and the bytes of slices; see [below](#changes-after-93c1c224) |
| 1 | `either_member_or_both_abort_a_running_match` | A stop that reaches only a follower takes 1.1 s instead of 20 ms |
| 3 | `member_aborts_a_match_whose_processes_are_both_stopped`, `abort_within_a_step_accepts_the_files_of_a_member_that_answers` | A stop waits up to 10 s for the running step, instead of 20 ms |
| 1 | `check_false_verdicts` | A pause in an outage of the arbiter may cause one failover afterwards, instead of none. The bound had ignored all changes but takeovers, and no longer does |
| 3 | `named_backup_takes_over_from_a_claimant_that_loses_the_arbiter_before_the_reply` | A survivor of two members waits for the reply (changelog). The upper bound on changes is back for three and four |
| 4 | `vote_on_repeated_drift_waits_1_s_for_a_dead_spare`, `backlog_of_a_dead_spare_does_not_prolong_a_vote`, `failovers_do_not_prolong_the_vote_on_repeated_drift`, `vote_on_output_waits_less_than_2_s_for_a_member_that_has_crashed` | The limits of 1.5 to 4 s hold only for four members. Three wait up to 15 s (TC1) |
| 3 | `spare_takes_over_if_the_backup_fails_after_it_has_won_a_vote`, `vote_waits_1_s_for_the_spare_of_a_migration_in_the_mode_pages` | With two or three members, 5.2 or 15.5 s instead of 2 or 3 s (TC1) |
| 2 | `primary_that_spins_is_replaced_at_once_without_a_replaying_spare`, `stopped_successor_of_a_spinning_backup_is_replaced_within_1500_ms` | 16.5 and 15.5 s instead of 0.6 and 1.5 s (TC1) |
| 2 | `interrupted_loop_of_the_primary_does_not_overwrite_the_backup`, `unverified_copy_of_a_looping_primary_does_not_outvote_the_backup` | **The intact backup won against a primary that loops. One against one is now only recorded as undecided** (NC1) |
| 1 | `backup_whose_memory_differs_is_replaced_in_the_background` | Players of two members wait for up to 512 KiB of pages, instead of none |
| 1 | `pause_like_a_recent_one_causes_no_copy` | It holds for four members. Three copy for each longer pause (changelog) |
| 1 | `run_generated_scenario` | Its 12 seeds still run, but the checker of generated scenarios now examines racks only at the end, and no longer at each claim |
| 2 | `race_of_both_members_sends_only_changed_pages` | With `--spare pages` the race takes two failovers (CP1) |
| 1 | `sealed_member_without_a_candidate_retires_when_it_is_omitted` | A replica that is cut off retires within 5 s instead of 1 s, since a vote may need it |
| 1 | `no_round_trip_to_the_spare_follows_the_verdict` | Three round trips follow it |
| 2 | `paused_spare_continues_without_a_copy` | A freeze of 120 ms instead of 50 ms (changelog) |
| 1 | `spare_that_lags_catches_up_from_the_log_of_the_survivor` | Players may wait for 2 MiB of pages if the spare was cut off. For a stopped one, the bound of none is back |
| 2 | `backup_that_does_not_know_of_its_claim_is_never_used_as_a_spare` | The freeze may outlast the fault by 250 ms instead of 200 ms. It takes 217 ms |
| 2 | `stalled_spare_is_not_awaited_again_after_a_failed_transfer_to_its_host`, `death_at_any_time_after_a_hang_of_the_spare_costs_at_most_500_ms` | 8.1 s and 0.8 s instead of 7.5 s and 0.5 s (CP1). That applies to a death up to 450 ms after the hang, too. The limit of 120 ms from 900 ms on is back |
| 2 | `rdrand_in_the_output_replaces_backups_with_backoff_and_never_forks`, `memory_digests_report_drift_that_no_output_shows` | The bounds count two followers, and so would miss one that is repaired twice |

## Loosened without an assertion line

| Test or check | Change | Now |
|---|---|---|
| `pauses_stalls_and_two_rack_losses_freeze_no_match_for_3_s` | 16 seeds instead of 64 | It stays. A run of the other 56 seeds was ended after 26 CPU-minutes on a loaded machine, with no failure until then |
| `abort_takes_effect_at_each_stage_of_a_failover` | No stop during a copy | Restored |
| `migration_names_only_replicas_with_the_memory_of_the_primary` | Players could wait for 1 MiB of pages | None again, except with two members |
| `migration_reaches_its_named_host_after_a_damaged_backup_is_replaced` | The former backup could be displaced | Restored, in either order |
| `takeover_takes_the_timeout_the_claim_and_one_step` | 130 and 155 ms instead of 88 and 93 ms, for three and two members | It stays. They need two claims |
| `memory_that_keeps_differing_is_copied_with_backoff_and_can_migrate` | Up to 10 repairs instead of exactly 4 | It stays. Two followers differ |
| Two tests of `isolated_hosts` | Up to three changes instead of two | It stays. The third member must leave too |
| `run_migrations` and `a_flood_of_steps_before_listening_fails_the_start` | 650 ms for a migration instead of 200 ms, and twice the rounds | It stays |
| The simulator's check of P5 | It excuses up to 15 s for a member that spins, and in any vote. It had excused only the first vote, for an absent spare | It stays (TC1) |
| The simulator's check of losses | It permits a loss after a drift and two crashes | It stays (LR2) |
| The fault runner | It no longer reports output while a follower is stopped | It stays. The audit's `P1.commit` does |
| `commands`, and `cluster` from four hosts on | A failure timeout of 500 and 80 ms. Many tests ask for two or three copies | It stays. The benchmarks in `cluster` and the audit run the default |
| The audit's `fail_members_with_drifted_spares` | With three members it suspends P5, and lets either result win just after a drift | It stays (TC1, NC1) |
| The audit's `pause_proxy_during_failovers` | Half the rate of inputs, in a longer pause | It stays (K26) |
| `cases/run_cases.py`, as in the release | **It accepts any failure**: a failed set-up, a timeout and a crash count as the expected one. Six of its eight cases may also pass | Open. Exit code 1 could be required, but under load a failed set-up would then fail CI |

No test became ignored, and the only new ignored test is a large search of the model. Each `should_panic` names the id of its bug and its condition.
The 14 unit tests that left `src/` were not compared one by one. Nine of them were in deleted modules of the former protocol and its detector.

## Obsolete

| Lines | Test or helper at the release | Why, and what covers the fault |
|---|---|---|
| 1 | `probes_and_checks_see_the_outage_of_one_shard` | No claim is preceded by a write probe. `checks_see_the_outage_of_one_shard` |
| 3 | `backup_that_replaces_a_member_on_its_host_needs_no_free_slot` | A copy in place asks for no host. `a_backup_is_replaced_on_its_own_host_at_memory_capacity` |
| 1 | `a_spare_shares_a_rack_instead_of_using_an_isolated_host` | The search for a third rack is a replacement. `no_replacement_goes_to_an_isolated_host` |
| 3 | `initial_set_has_the_least_risk_of_all_sets`, `apply_move` | Members are chosen one at a time. `moves_from_any_set_end_at_the_least_risk` also starts from one |
| 1 | `initial_set_uses_every_zone_and_the_preferred_hosts` | The same. `copies_use_four_racks_and_as_many_zones_as_possible_within_the_cell` |
| 1 | `plans_the_expected_move_in_each_situation` | That planner is gone. `two_of_four_members_may_share_a_zone_but_not_both_of_two`, `two_drains_leave_three_members_if_one_host_is_free` |
| 1 | `separates_members_that_a_repair_left_in_one_rack` | The primary does that, not the rebalancer. `members_are_separated_when_the_other_rack_returns` |
| 2 | `spare_that_a_refusal_has_named_is_not_dismissed_for_its_offer` | No refusal names a spare. `spare_that_returns_during_a_whole_snapshot_becomes_the_backup` |
| 22 | All of `tests/model/main.rs` | The model of two members is gone. The tests of `quorum_model` remove each rule of the quorum, such as `seal_of_one_of_four_allows_two_senders`, `change_before_catch_up_loses_output` and `abandoning_a_change_loses_output` |
| 2 | `aborted_backup_records_an_exit_that_the_primary_has_not_reached`, `aborted_backup_that_is_cut_off_records_its_own_crash` | Only a released exit is recorded. `aborted_follower_does_not_record_an_exit_that_was_not_released` |
| 1 | `vote_after_the_loss_of_both_members_ends_within_3_s_of_the_last_update` | The faults of its seed now leave no intact member. `stored_scenarios_pass_all_checks` runs it |
| 3 | `scenarios_of_the_quorum_profile_keep_the_promises_of_a_pair`, `quorum_profile_finds_lost_matches_and_late_ticks` | There is one profile. `generated_scenarios_pass_all_checks`, and the planted defects of `quorum_promises` |

## As strict

Most count failovers instead of epochs, since a takeover and the removal of the former primary are two records now.

| Lines | Test or helper at the release | Successor |
|---|---|---|
| 2 | `under_the_space_alarm_a_write_probe_predicts_the_claim_and_listings_work` | `under_the_space_alarm_a_refused_claim_names_it_and_listings_work` |
| 1 | `a_migration_does_not_promote_the_spare_on_an_isolated_host` | `no_replacement_goes_to_an_isolated_host` |
| 1 | `host_that_loses_two_of_three_partners_reaches_its_verdicts_after_them` | `both_ends_promptly_see_that_a_host_has_lost_two_of_three_partners` |
| 1 | `a_step_with_output_takes_seven_messages_and_no_allocation` | `a_step_with_output_takes_fewer_than_six_messages_and_no_allocation` |
| 1 | `abort_within_a_step_never_depends_on_the_files_of_an_absent_backup` | `abort_within_a_step_never_depends_on_the_files_of_an_absent_follower` |
| 2 | `sole_survivor_waits_for_the_operator` | `match_without_a_primary_or_a_commit_quorum_waits_for_the_operator` |
| 1 | `replaced_backup_without_the_arbiter_makes_no_copy_after_a_refusal_for_its_epoch` | `replaced_backup_without_the_arbiter_makes_no_copy` |
| 1 | `snapshot_goes_beside_a_spare_that_runs_a_slow_tick` | `takeover_among_three_members_is_quick_after_a_slow_tick` |
| 1 | `snapshot_replaces_one_of_two_spares_that_run_a_slow_tick` | `takeover_among_four_members_is_quick_after_a_slow_tick` |
| 1 | `crash_of_the_program_on_one_member_needs_no_spare_to_be_survived` | `crash_of_the_program_on_one_of_two_members_is_survived` |
| 2 | `spare_takes_over_from_an_outvoted_primary_whose_backup_cannot_claim` | `another_follower_replaces_an_outvoted_primary_if_the_backup_cannot_claim` |
| 1 | `outvoted_primary_waits_while_neither_follower_reaches_the_arbiter` | `outvoted_primary_waits_while_no_follower_reaches_the_arbiter` |
| 2 | `outvoted_primary_continues_after_repeated_drift_if_its_backup_cannot_claim` | `primary_is_outvoted_after_an_earlier_drift_although_its_backup_cannot_claim` |
| 1 | `vote_on_memory_waits_for_a_paused_spare` | `vote_on_memory_waits_for_a_paused_member` |
| 1 | `crash_of_the_primary_ends_a_vote_that_waits_for_the_spare` | `crash_of_the_primary_ends_a_vote_that_waits_for_a_dead_member` |
| 1 | `damaged_primary_of_a_match_without_a_spare_is_replaced` | `damaged_primary_of_two_members_is_replaced` |
| 2 | `second_spare_votes_while_the_first_is_absent` | `vote_of_four_does_not_wait_for_a_dead_member` |
| 1 | `spare_takes_over_if_the_backup_fails_before_that_spare_has_answered` | `intact_state_wins_if_the_backup_fails_before_the_third_member_has_answered` |
| 1 | `spare_takes_over_if_the_backup_fails_while_that_spare_runs_the_disputed_step` | `intact_state_wins_if_the_backup_fails_while_the_third_member_runs_the_disputed_step` |
| 1 | `last_spare_votes_before_it_leaves_a_draining_host` | `third_member_votes_before_it_leaves_a_draining_host` |
| 1 | `vote_on_output_waits_for_a_former_member_that_returns_after_5_s` | `vote_on_output_waits_for_a_former_member` |
| 2 | `reports_of_players_do_not_let_a_damaged_backup_end_a_vote` | `reports_of_players_do_not_let_a_damaged_follower_end_a_vote`, `damaged_process_does_not_win_in_the_stored_scenarios_of_votes` |
| 2 | `isolated_primary_stays_if_no_member_can_claim_or_there_is_no_other_host` | `isolated_primary_plays_on_if_no_member_can_claim_or_there_is_no_other_host` |
| 2 | `assert_damage_is_discarded`, `primary_that_skips_a_long_step_is_outvoted` | `member_that_ends_a_long_step_early_is_outvoted` |
| 2 | `primary_that_crashes_early_in_a_long_step_is_replaced` | `primary_of_two_members_that_crashes_early_in_a_long_step_is_replaced` |
| 3 | `backup_that_ends_a_long_step_early_does_not_replace_the_primary`, `backup_that_skips_a_long_step_does_not_replace_a_primary_without_a_spare` | `only_follower_that_ends_a_long_step_early_does_not_replace_the_primary` |
| 2 | `member_that_spins_is_replaced_at_once_if_a_spare_finishes_the_step` | `primary_that_spins_is_replaced_at_once_if_two_followers_finish_the_step`, `backup_that_spins_delays_no_tick` |
| 1 | `second_spare_shows_that_two_spinning_backups_are_in_a_short_step` | `two_of_three_followers_that_spin_or_stop_in_one_step_delay_no_tick` |
| 1 | `spare_that_was_stopped_confirms_the_backup_of_a_spinning_primary` | `follower_that_was_stopped_confirms_the_backup_of_a_spinning_primary` |
| 1 | `primary_that_spins_is_replaced_within_1_s_after_the_crash_of_its_spare` | `primary_that_spins_is_replaced_within_1_s_after_the_crash_of_one_of_three_followers` |
| 2 | `backup_that_skips_an_interrupted_computation_loses_once_that_ends` | `only_follower_that_skips_an_interrupted_computation_loses` |
| 1 | `preempted_backup_takes_over_from_a_primary_that_has_crashed_in_that_step` | `preempted_follower_takes_over_from_a_primary_that_has_crashed_in_that_step` |
| 1 | `primary_that_shortens_a_long_step_does_not_overwrite_a_preempted_backup_and_its_spare` | `primary_that_shortens_a_long_step_loses_to_two_preempted_followers_after_an_arbiter_outage` |
| 1 | `primary_that_ends_a_step_just_before_the_preemption_of_both_followers_loses` | `primary_that_skips_an_interrupted_computation_is_outvoted` |
| 2 | `run_with_one_and_two_spares`, `pages_on_a_draining_host_do_not_restart_the_copy_that_avoids_it` | `stored_scenarios_pass_all_checks` |
| 1 | `backup_does_not_take_over_with_a_spare_on_its_own_host` | `follower_that_has_stalled_takes_over_without_a_third_host` |
| 1 | `accepts_the_survival_of_two_crashes` | `match_survives_the_crash_of_any_two_members` |
| 1 | `detects_a_match_that_is_lost_with_two_racks` | `match_survives_the_crash_of_two_racks` |
| 1 | `detects_a_late_tick_after_a_fault_of_the_backup_but_not_of_a_spare` | `fault_of_any_follower_delays_no_tick`, `detects_a_late_tick_after_a_fault_of_a_follower` |
| 1 | `failover_does_not_wait_for_the_spare_in_the_lost_rack` | `failover_does_not_wait_for_the_second_member_in_the_lost_rack` |
| 1 | `spare_returns_to_a_third_rack_that_has_no_room_for_a_second_spare` | `third_member_returns_to_a_rack_that_has_no_room_for_a_fourth` |
| 1 | `match_with_two_spares_in_the_racks_of_its_members_copies_to_a_third_rack` | `match_in_two_racks_moves_a_member_to_a_third_that_opens` |
| 1 | `spare_goes_to_the_rack_of_a_member_while_copies_to_the_third_rack_fail` | `members_share_racks_while_copies_to_the_third_rack_fail` |
| 1 | `epoch_that_ends_before_output_resumes_is_reported` | `epoch_whose_primary_is_replaced_before_output_resumes_is_reported` |
| 1 | `claim_that_lands_after_its_timeout_names_a_surviving_candidate` | `match_survives_a_claim_that_lands_after_its_timeout_and_the_crash_of_its_sender` |
| 2 | `members_that_race_name_the_same_spare` | `members_that_race_both_stay` |
| 2 | `match_that_loses_both_members_is_reported_and_not_restarted` | `match_that_loses_three_of_four_members_is_reported_and_not_restarted`, `matches_survive_the_simultaneous_death_of_any_two_members` |
| 1 | `a_stopping_agent_without_the_arbiter_keeps_the_final_output_of_its_backup` | `a_stopping_agent_without_the_arbiter_keeps_the_final_results_of_its_backup` |
| 2 | `a_lost_match_has_the_output_of_its_spare` | `a_lost_match_waits_for_the_output_of_a_paused_member` |

These have kept their names:

| Lines | File | Tests and helpers |
|---|---|---|
| 1 | arbiter: arbiter/builtin | `sends_a_late_claim_in_a_second_request_only_in_a_small_fleet` |
| 6 | arbiter: arbiter/data_loss | `a_restart_with_all_data_is_no_loss_and_a_removal_is_proven`, `an_emptied_store_proves_no_removal_and_takes_the_record_again`, `an_operator_accepts_a_reported_record_and_gives_up_an_unreported_one` |
| 1 | core: session/tests/gateway | `replaces_a_gateway_that_sends_but_does_not_receive` |
| 2 | core: membership/detection | `answers_a_watcher_until_it_stops_watching` |
| 2 | core: membership/large_matches | `a_repair_requests_memory_in_another_rack_first`, `repairs_a_large_match_whose_spare_is_lost_after_small_members_have_filled_the_hosts` |
| 1 | core: membership/placement | `second_spare_goes_to_the_rack_with_the_fewest_replicas_of_its_match` |
| 1 | core: untrusted_input/capture_time | `a_new_primary_continues_to_make_up_the_wall_time_of_slow_steps` |
| 1 | core: untrusted_input/changed_end | `aborted_primary_stores_the_recorded_output_after_a_drain_has_added_a_host` |
| 4 | core: untrusted_input/host_limits | `the_primary_enforces_the_backlog_limit_of_every_host`, `every_replica_knows_a_route_that_leads_to_the_members` |
| 3 | core: untrusted_input/main | `fuzz_input`, `replayed_peer_messages_change_no_outcome` |
| 1 | guests: conformance/servers | `check_server` |
| 3 | guests: conformance/slices | `check_background_job` |
| 1 | runtime: mechanisms | `a_native_spin_that_changes_memory_is_preempted_and_reported` |
| 2 | sim: simulation/aborts | `member_aborts_a_match_that_is_frozen_for_lack_of_a_host`, `match_does_not_play_on_while_its_abort_is_claimed` |
| 2 | sim: simulation/arbiter_data_loss | `primary_restores_its_record_and_a_later_failover_needs_no_operator`, `deposed_primary_that_was_away_throughout_claims_nothing` |
| 1 | sim: simulation/arbiter_outages | `takeover_follows_once_the_arbiter_writes_again` |
| 1 | sim: simulation/copies | `pause_or_change_of_roles_needs_no_new_second_spare` |
| 2 | sim: simulation/drift | `copy_of_a_damaged_primary_does_not_outvote_the_former_backup_that_has_returned`, `players_replace_a_primary_without_the_arbiter_after_a_tied_vote` |
| 5 | sim: simulation/former_members | `vote_on_output_waits_for_a_former_member`, `former_member_on_a_draining_host_votes`, `migration_after_a_failover_does_not_replace_the_intact_backup_with_a_copy`, `former_member_in_the_rack_of_a_member_votes`, `two_former_members_outvote_a_damaged_primary_and_its_copy` |
| 3 | sim: simulation/gateways | `gateway_keeps_its_session_through_a_pause_of_less_than_4_s`, `silent_gateway_is_replaced_and_players_do_not_notice`, `backup_replaces_a_primary_that_is_partitioned_from_the_gateways` |
| 5 | sim: simulation/isolated_hosts | `check_recovery`, `isolated_backup_stays_if_there_is_no_other_host`, `long_outage_of_the_arbiter_isolates_no_host`, `match_survives_two_crashes_before_the_isolation_of_its_spare_is_detected`, `primary_can_leave_while_the_only_other_rack_is_isolated` |
| 4 | sim: simulation/long_steps | `assert_intact_member_wins`, `backup_that_skips_an_interrupted_computation_is_outvoted`, `primary_that_skips_an_interrupted_computation_is_outvoted`, `two_damaged_followers_that_prolong_one_step_do_not_replace_the_primary` |
| 3 | sim: simulation/migrations | `copy_of_an_idle_match_keeps_its_clock`, `assert_clocks_omit_freeze` |
| 1 | sim: simulation/new_copies | `two_older_replicas_outvote_a_damaged_primary_and_the_copy_that_is_its_backup` |
| 1 | sim: simulation/pauses | `queue_on_the_path_to_the_backup_holds_the_output_for_at_most_two_round_trips` |
| 5 | sim: simulation/quorum_promises | `detects_a_match_that_is_lost_with_two_of_its_members`, `detects_a_late_resumption_after_two_crashes`, `accepts_a_loss_that_p6_does_not_cover` |
| 2 | sim: simulation/reports | `reported_freeze_omits_the_idle_time_before_a_fault`, `epoch_whose_primary_is_replaced_before_output_resumes_is_reported` |
| 10 | sim: simulation/scenarios | `crash_of_either_member_freezes_the_match_for_less_than_300_ms`, `whole_pass_is_cancelled_when_a_former_host_returns`, `seeding_that_advances_continues_without_the_heartbeats_of_its_sender`, `match_plays_on_without_the_arbiter`, `two_hosts_resume_when_the_other_restarts`, `slow_tick_is_no_failure`, `cluster_settles_after_ten_minutes_of_pauses`, `preemption_during_the_first_seeding_is_not_drift`, `preemption_that_the_backup_reports_first_needs_a_snapshot_of_that_step`, `reordered_log_fragments_cause_no_retransmission_storm` |
| 8 | sim: simulation/spares | `failover_sends_no_pages`, `spare_that_drifts_just_before_a_crash_needs_only_its_changed_pages`, `spare_fetches_from_the_backup_a_file_of_the_crashed_primary`, `migration_to_the_host_of_the_spare_copies_nothing`, `members_that_share_a_rack_after_a_repair_are_separated`, `auto_replays_a_match_that_computes_much_and_writes_little` |
| 5 | sim: simulation/stalls | `migration_seals_only_when_its_spare_is_close`, `long_tick_after_short_steps_replaces_no_backup`, `long_step_of_the_primary_does_not_prolong_the_wait_for_a_blocked_backup`, `long_step_of_the_primary_does_not_prolong_the_wait_for_a_spinning_backup`, `hung_primary_does_not_compete_with_a_backup_whose_spare_runs_a_long_step` |
| 2 | sim: simulation/zones | `match_survives_the_loss_of_one_of_two_zones`, `match_in_a_fleet_of_one_zone_does_not_move` |
| 1 | cluster/commands | `merged_loads_find_a_failure_that_they_did_not_inject` |
| 1 | cluster/guests/disks | `a_match_leaves_a_member_that_needs_its_hung_disk` |
| 1 | cluster/guests/proxied_match | `fail_host` |
| 1 | cluster/harness | `stop_member_host` |
| 2 | cluster/pause | `backup_takes_over_from_a_paused_primary_whose_output_is_never_delivered`, `no_output_leaves_until_another_host_holds_the_state` |
| 1 | cluster/peers | `only_the_addressed_host_reports_a_replica_as_gone` |
| 1 | commands/aborted_results | `the_output_has_all_steps_of_the_only_process_although_another_member_records_the_end` |
| 1 | commands/api | `every_documented_operation_exists_and_requires_its_token` |
| 1 | commands/arbiter_data_loss | `after_a_rollback_an_operator_decides_the_matches_that_no_primary_confirms` |
| 1 | commands/arbiter_partition | `an_agent_without_the_arbiter_exits_once_its_matches_have_ended` |
| 1 | commands/damaged_primary | `a_paused_spare_outvotes_a_damaged_primary_when_it_returns` |
| 3 | commands/damaged_results | `results_are_served_only_once_two_disks_have_synced_them` |
| 1 | commands/losses | `an_early_expiry_of_liveness_records_gives_up_no_host_or_match_before_10_seconds` |
| 1 | commands/signals | `stops_a_match_whose_processes_both_hang` |
| 1 | commands/stalled_spares | `assert_takeover_uses_replacement` |

## Changes after 93c1c224

Every change of an existing test, checker, expected failure and page of the manual was read, up to `eed6b83b`. None of these was run for this reading.

| Loosened test | Change | Judgement |
|---|---|---|
| `a_background_job_delays_no_tick`, `a_background_job_of_large_syscalls_delays_no_tick` | A measured gap of 45 ms became the order of ticks and slices in virtual time, and the bytes of a slice. They decide CI again | **Not as strict.** They run without calibration and count 4 ms for any slice, so a slower translator, a costlier step or a wrong calibration passes. Only the benchmark `time_slices` has the 45 ms, and CI does not run it. The job `copy` is a tenth as long |
| `a_background_job_of_scans_or_single_steps_delays_no_tick`, `the_first_job_of_a_worker_with_short_runs_delays_no_tick` | The same, although these two had decided CI. The job `scan` is a tenth as long | Not as strict |
| `a_background_job_of_page_faults_delays_no_tick` (SL7) | 45 ms became 30,000 pages a slice, with half the table. Its case is deleted | It catches the former stall. A slice of that size exceeds 45 ms from about 0.4 µs a fault |
| Four tests of hangs | They wait 6 or 12 s instead of 3 or 6 s | It follows the longer hang timeout below. The lower bound is new |
| `check_names_the_cause_of_an_overload` | The thread sleeps first, and computes in 400 branches instead of 120,000 | Another workload, for the shorter slices. The assertions remain |
| The seeds of FS7 and TC1 | 25 delays each, where the expected failures had tried 100 | Weaker, but with five seeds instead of two |
| `allocates_from_a_pool_and_rolls_a_template_out_beside_an_allocated_match` | A wait of 120 s instead of 60 s | It follows the probation below |
| `each_kind_of_change_reaches_the_next_match_and_gives_the_tree_of_a_first_scan` | The earlier hard link is now inside the tree | A write through an earlier link outside it is no longer tried. One through a new link is |
| The tests of lost matches | Their downloads must fail after the last byte, where they had to succeed | As strict. They compare the same bytes |
| The expected failure of YI4 | It awaits a request of unknown length | As strict. Its former scenario now passes |
| The driver of the quorum's own cluster | A probe step may exceed the limit of held steps | It follows the product |

The tests of fanotify and of `continue-connected` left with those mechanisms. The three changes of the simulator's checker are stricter. The new expected failures each name their condition, and that of CS1 now bounds its excess.

| Weaker or changed promise | Before | Now |
|---|---|---|
| The hang timeout of a translated thread | 60 s | Three times as long (SL10) |
| The cost of translation | Up to about twice | 1.2 to 2.8 times |
| The fault of one follower of four | Players notice nothing | No output waits for it |
| An allocation | In milliseconds | Without waiting for a start |
| A start | 0.15 to 0.22 s, and 0.13 s of CPU | 0.50 to 0.67 s and 2 s, measured under load. That is the cost of the fix of CF1 |
| The default `memory_capacity` | The physical memory | Eight ninths of it (JL5) |
| A declared system directory beyond the limits | The match started without a copy | The start fails (ST15) |
| A rollout | It replaced ready matches at once | After a probation of a minute (BO12) |
| Tombstones of matches | Deleted within 22 minutes of their expiry | Within 30 minutes, by an agent that has run for 2 hours |
| Wall clocks | No promise depended on them | The manual lists eight lifetimes and orders that do |
| `match logs` and `match recording` of a match that died with an agent | Exit code 0 | Exit code 1 after the saved bytes (BL4). A script that follows the released manual sees a new failure |
| Connections that may await a request of unknown length at the limit of unread inputs | 64 | 60 (YI4) |

| New surface | For |
|---|---|
| `POST /v1/relay-groups/NAME/table`, which a token of the scope `relay` may call | DC1. That scope could only read routes before |
| The metric `reachable`, the alert `UnderstudyHostUnreachable`, and a further condition of `/readyz` | MA5 |
| `fleet-ID` and `other-fleets/` in the state directory | DR2 |
| `RLIMIT_FSIZE` and `RLIMIT_CPU` take effect | BE5 |

Each belongs to the fix of a bug. No option was added, and the value `continue-connected` was removed.
