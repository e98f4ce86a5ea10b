# The scan of the pointers never ended on a slow link

**Found by** a model, which read the fix of [CF3](CF3-large-page-of-shard-0.md).

**Symptom.** After a data loss, listings and starts wait for as long as the link to a shard stays below about 1 Mbit/s.

**Cause.** A page has 4,096 keys and a call has 2 s, so the same page timed out for ever. A page that took over 5 s in all had a second problem: another agent took the scan over, and the finished page was discarded.

**Fix.** The first page has 500 keys, and needs no range of shard 0. The size doubles after each page whose ranges took under 250 ms, and stays at 500 once a range of shard 0 has failed. A finished page counts whoever holds the scan, if the position and the contents of both shards are unchanged.

**What failed.** Shorter pages only after a timeout. The abandoned responses and their resends still occupied the link, so the short page timed out too.

**Cost.** Two more pages for each shard.

**Test.** `the_scan_of_the_pointers_ends_on_a_link_that_is_too_slow_for_a_whole_page`. No test covers the takeover during a page.
