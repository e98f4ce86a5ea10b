# C1 and O10: the status page forgets failed hosts

**Found by** a full test run on a loaded machine (C1), and an independent test of the page in a browser, run by a model (O10).

**Cause.** The status of a match keeps only its latest failure; older ones are in its archive. "Recent failovers" read the archives, and "Hosts that caused failovers"
did not. So a second failover of a match, such as a false verdict under load, removed the first host from one list only, and the test failed.

**Fix.** Both lists count the same reports. Reading the archives of all matches was rejected: under constant pauses that is up to 80 MB for each overview of 60,000 matches.
Four smaller faults went with it. A match that has not listened counts as `starting`, a missing time reads "unknown", the time of a recorded loss is labelled as
that of its recording, and the column "Resumed after" is "Failover duration".

**Tests.** `keeps_a_failed_host_after_a_later_failure_of_the_same_match`, `counts_a_match_that_has_not_listened_as_starting`. **Cost.** None.
