# OP3, OP4, OP6: a removal was inferred from names and shared fences

Also RE2, RE3, RE5, RE6, RE10, LI2, CR2, MA2 and OP5.

**Found by** independent tests of restores on used stores, run by models, and by a code review.

**How it showed.** After a restore, 280 of 1,000 ended matches had no record, and their results were unreachable. Players of running matches were told of an end.
Removed matches returned and took their names. `match stop` recorded a match as lost 2.5 s into a pause of its hosts.

**Cause.** The proof of a removal was a write of one of 4,096 fences, and an entry for the name in one of 4,096 logs. A log with nine removals answered yes for each name.
A removal from before the loss did not count, and a host remembered one only in memory.

**Fix.** A tombstone with the identifier of the match, or the name of the host, and a mark beside the results. See [the design](../arbiter-recovery.md#removals).

**Cost.** One more key for each removed match, for at least two hours: 240,000 at 33 removals a second. Writing the mark restarts the age of the results on that disk.

**Tests.** `only_the_tombstone_of_a_match_proves_its_removal_across_a_loss`, `a_new_client_detects_a_loss_by_a_saved_revision_although_its_name_was_removed_before`,
`a_lost_or_earlier_host_record_does_not_show_that_an_agent_is_replaced`, `ended_matches_return_when_all_agents_restart_with_a_rolled_back_arbiter`, `removal_of_a_name_proves_nothing_about_a_later_match`.
