# TC1: the winner of a drift vote fails before it takes over

**Found by** long runs of the simulator. A match froze for up to 15 s after a drift and a further fault. If the intact backup crashed or hung, the damaged primary overwrote the intact spare.

| Seed | Cause | Fix |
|---|---|---|
| 466152 | Only a member can claim, and a spare that differed from the primary could not become one | The primary names the spare that has confirmed the backup, at once after a failure or else after 1.2 s. The verdict stands in the next epoch |
| 235988, 785075 | A spare had passed the disputed step, and the vote waited for a hung backup to reach the same step | An append names the disputed step, and the spare reports its digest there |
| 65042, 778361 | Two backups in turn spun in one step, and the second spare was not given that step | It runs the step. If it has the result of the primary, the backup is replaced |
| 849342 | A repair chose the pages on a draining host, then avoided that host, and cancelled each copy because of the pages on a third | It chooses those pages |

Naming that spare is safe: digests are chained, so one that equals the backup's at the disputed step implies the primary's at the committed step. The model check already allows such a claim.
A first version kept the greater of that step and the spare's starting step, and so committed unverified output. Seed 1184 showed it.

**Test.** `spare_takes_over_if_the_backup_fails_after_it_has_won_a_vote`, `outvoted_primary_does_not_wait_for_a_backup_that_spins`, `second_spare_shows_that_two_spinning_backups_are_in_a_short_step`,
`seeds_with_a_drift_and_further_faults_resume_within_3_s`, `repair_uses_the_pages_of_a_second_spare_if_the_first_is_on_a_draining_host`. `spare_takes_over_from_an_outvoted_primary_whose_backup_cannot_claim` replaces a test that required the damaged primary to win after 15 s.

**Open.** If all replicas but the primary spin in one step, their messages equal those of a long step that a damaged primary has skipped, as in [YH3](YH3-YH4-YH5-members-in-a-long-step.md).
Any rule that resumes within 3 s releases the wrong output there.

**Cost.** One byte in each append and acknowledgement, and a second reconfiguration in these cases.
