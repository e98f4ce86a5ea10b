# ZO12: removed matches stayed on a full disk until `retention`

**Found by** an independent test of the operator's tools, run by a model, from reading the code.

**Cause.** `match remove` deleted only the records. The sweep skipped the directory of an ended match until it was as old as `retention`.

**Fix.** The removal is forwarded to the hosts that the record lists, and each deletes the directory once its disk is nearly full. Treating a missing record as a removal was
rejected: a restore of etcd also removes records, and the sweep would read one for each stored match.

**Test.** `a_host_with_a_nearly_full_disk_frees_the_results_of_removed_matches_only`.

**Cost.** One request to each such host. An agent that misses it or restarts afterwards, and the host of a former spare, keep their copy until `retention`.
