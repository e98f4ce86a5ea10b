# Seed 433484: a fetch from a paused primary hides the failure of the next fetch

**Found by** the simulator's check of P5. A takeover waited for its spare until the pause of the old primary had ended.

**Cause.** The spare was fetching file content from the primary when that paused, and began a second fetch from the backup, which packet loss made fail. A result did not name its source,
so a failure was ignored while any other fetch ran. The spare neither retried nor reported that it was blocked.

**Fix.** The result names its source. Only a failure of a fetch from an earlier leader is ignored.

**Test.** `fetch_from_a_paused_primary_does_not_hide_the_failure_of_the_next_fetch`.

**Cost.** None.
