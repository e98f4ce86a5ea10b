# Seed 176674: a vote follows the search of a player for the primary

**Found by** the simulator. Both members of a match without ticks crashed. The player found the new primary after 1.5 s, and the output for its input differed on the new backup.

**Cause.** The vote then waited 1.88 s for the former primary, so the player had no update for over 3 s.

**Fix.** That wait is 1.5 s if the output differs after a takeover and 0.8 s without an update.

**Test.** `vote_after_the_loss_of_both_members_ends_within_3_s_of_the_last_update`.

**Cost.** In such a vote, a former member has up to 0.38 s less to return.
