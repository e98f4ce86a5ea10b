# SE1 to SE3: retention of 0.2.0, the order of a large drain, and a gap that a spare can fill

**Found by** independent tests of the operator's tools, run by a model, as leads. Each was then reproduced on a cluster.

| Id | Symptom | Cause | Fix | Cost |
|---|---|---|---|---|
| SE1 | Results of hosts of 0.2.0 expired after the shorter `retention` of an upgraded host | Those hosts publish no retention, which counted as 0 | While such a holder is registered, only it removes the match. After its removal, the default of 1 h applies | Its matches stay while it is down, until its upgrade or `host remove`. After that removal a longer time than 1 h is unknown, since 0.2.0 reports it nowhere |
| SE2 | With over 8,192 matches, a drain that timed out had copied the output of spares, but not the only files of later matches | It sorted each page of the listing by itself | It lists all matches first, and begins with those that have no other holder that is up and undrained | The records of the stored matches stay in memory during the drain |
| SE3 | `match logs --follow` exited at a gap that only an unreachable spare could fill, and did not name that host | The search ignored every failure of a host that is no holder | Such a failure makes the error transient, and is named. A repair still skips the gap | `--follow` waits 2 minutes at a gap while any former host of the match is down |

**Tests.** `a_shorter_retention_removes_no_results_of_hosts_that_do_not_publish_theirs`, `a_drain_copies_the_only_files_first_although_a_later_page_lists_them`,
`a_gap_is_transient_only_while_a_host_that_may_fill_it_is_unreachable`.
