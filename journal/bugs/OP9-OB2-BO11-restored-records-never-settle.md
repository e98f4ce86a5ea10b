# OP9, OB2, BO11: records from a backup were never settled

Also MA3 and LI4. **Found by** independent tests of restores, run by models.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| OP9 | Expired matches stayed listed, and kept their names | Only a host with the results deleted a record | Any read deletes an expired record from before a loss |
| OB2 | `accept-records` made an expired match `lost` | Nothing told an expiry from a loss | If all hosts have reported, none knows the match, one of its agents still runs, and it is older than the retention time, the record is deleted |
| BO11 | A loss that `accept-records` recorded had no event | The scan that announces it ran only while a host was down | One agent scans every 30 s while any record is unverified or from before the loss |

An immediate delete by the wall clock was rejected, since one wrong clock would then delete results. So an expired match is listed for one more retention time.

**Test.** `after_a_rollback_a_name_means_its_latest_match_and_expired_matches_expire_again`.
