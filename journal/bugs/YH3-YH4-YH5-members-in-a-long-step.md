# YH3, YH4 and YH5: the wrong member is replaced during a long step

**Found by** an independent test of replication, run by a model. One flipped bit ended a step of 0.55 s or more early, on the primary (YH3) or on the backup (YH4).
The match ended with that SIGSEGV, or released the wrong output. A primary that was stopped in such a step froze its match for 4 to 7 s (YH5).

| Id | Cause | Fix | Test |
|---|---|---|---|
| YH3 | Each intact follower was replaced as stalled before it could vote | A crashed primary waits for a backup that computes. So does any primary whose previous backup computed too | `primary_that_crashes_early_in_a_long_step_is_replaced`, `primary_that_skips_a_long_step_is_outvoted` |
| YH3 | A spare that differed before the backup had run that step was overwritten, and one that had passed the step voted wrongly | It is kept, and compared at its own step | The second of these |
| YH3 | A decision to replace a lagging backup became one for drift when the backup answered, without a vote | It is withdrawn | The same |
| YH4 | Any later step of the backup counted as proof that the primary hung | If the primary computes, the backup needs a spare that has replayed that step in time | `backup_that_ends_a_long_step_early_does_not_replace_the_primary` |
| YH5 | The hung primary competed with its sealed backup after 300 ms, and its claim needed no long step | It waits 1.2 s and twice the time of the step | `hung_primary_does_not_compete_with_a_backup_whose_spare_runs_a_long_step` |

**Open.** Without a replaying spare, a backup that skips a long step without a crash looks like the healthy partner of a primary that spins.
A wait of 15 s was tried, and broke the 3 s in about one seed of the simulator in 13,000. One of 1.8 s let a primary in an endless loop overwrite its backup (YV5).
`backup_that_skips_a_long_step_does_not_replace_a_primary_without_a_spare` is expected to fail.

**Cost.** While no spare answers, a primary that spins or lacks CPU is replaced after 2.2 s, and not after 350 ms.
If two replicas spin in one step, that looks like a long step, and the match waits up to 15 s. [Some seeds of the simulator](YH3-stopped-frozen-and-spinning-spares.md) fail for that, as does `two_backups_that_spin_in_one_step_are_replaced_within_3_s`.
`member_that_spins_is_replaced_at_once_if_a_spare_finishes_the_step` checks the usual case. `ReplaceMe` has a new field.
