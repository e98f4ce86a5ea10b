# TO8: a drain copied results to hosts that were drained meanwhile

**Found by** an independent test of the operator's tools, run by a model. Six overlapping drains succeeded. After the hosts were powered off, 5 to 7 of 80 ended matches had no files.

**Cause.** A drain chose its targets from the host table of its start, and a drained host accepted copies.

**Fix.** A host that drains refuses a copy. It checks again after it has become a holder, so either it refuses or its own drain lists the match. After a refusal the sender reads the hosts again.

**Test.** `a_drained_host_refuses_the_results_of_another_drain`.

**Cost.** One read of the hosts for each match that meets a refusal and finds fewer than two other targets.
