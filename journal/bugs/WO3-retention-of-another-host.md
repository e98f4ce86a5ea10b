# WO3: a host with a shorter `retention` deleted the results of other hosts

**Found by** an independent test of the operator's tools, run by a model. One `match list` through a host with 10 s removed a match that its hosts kept for 7 days.

**Cause.** A listing, and the sweep of any host with a copy, removed the record by the `retention` of their own agent.

**Fix.** Each host publishes its `retention`. A record is removed only once that of each registered holder has passed too. An expiry time in the record was rejected:
an agent of an earlier release drops an unknown field when it writes the record.

**Test.** `a_host_with_a_shorter_retention_removes_no_results_of_other_hosts`.

**Cost.** A host keeps its copy for the longest time of the holders. A removal reads their records, and so does each sweep between the two times. Agents of earlier releases publish nothing, and still apply their own value.
