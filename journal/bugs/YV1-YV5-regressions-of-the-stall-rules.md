# YV1 and YV3 to YV5: regressions of the fixes of YH1 and YH4

**Found by** an independent test of those fixes, run by a model.

| Id | Symptom and cause | Fix | Test |
|---|---|---|---|
| YV1 | A failover sent 128 MiB in place of 3 MB of log. The size came from the digests, which follow growth by 4 MiB a second | The host measures the process | `failover_keeps_the_log_if_the_match_has_just_outgrown_it` |
| YV1 | A pause of the spare counted as a slow link | The measurement restarts after a silence | `pause_of_a_spare_during_a_failover_does_not_count_as_a_slow_link` |
| YV3 | A spare whose process had been stopped never confirmed the backup | Only a spare that computes for too long is disqualified | `spare_that_was_stopped_confirms_the_backup_of_a_spinning_primary` |
| YV4 | Without a replaying spare, a primary that lacked CPU stayed, since each step restarted its timeout | Undone: it gets no further time, unless the program has exited on the backup | That of YV5 |
| YV5 | Without a replaying spare, a primary in an endless loop ended its step within that timeout, and won the vote | The same. This reopens [a part of YH4](YH3-YH4-YH5-members-in-a-long-step.md), which is its mirror image | `primary_that_spins_is_replaced_at_once_without_a_replaying_spare` |

**Cost.** Reads of `/proc` during a slow catch-up. `failover_sends_a_snapshot_that_is_smaller_than_the_missing_log` now has a match of 1 MiB: its 4 MiB were more than its log, and it had passed only through YV1.
