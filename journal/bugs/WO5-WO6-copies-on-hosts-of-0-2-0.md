# WO5, WO6: copies of results on hosts of release 0.2.0

**Found by** an independent test of the operator's tools, run by a model. During an upgrade, `match files` returned the files of the wrong member of an aborted match (WO5),
and modification times without their fractions (WO6).

**Cause.** A copy went to a host of any release. An agent of 0.2.0 drops `final_replica` when it adds itself to the record, and unpacks an archive with whole seconds.

**Fix.** The results of a match with a `final_replica` go to no such host. For other matches it is the last choice among the usable hosts.

**Tests.** `a_drain_gives_an_aborted_match_to_no_host_that_would_drop_its_final_replica`, `a_drain_prefers_a_host_that_keeps_modification_times`.

**Cost.** A drain fails if an aborted match has only old hosts to go to.

**What remains of WO6.** With fewer than two other upgraded hosts, an old one takes a copy and truncates its times. The old agent does that, and cannot be changed.
Refusing it was rejected: the only copy of the files would be retired with the host.
An upgraded agent asks such a host last, so it serves the truncated times only if no exact copy is available (`a_download_prefers_a_copy_that_keeps_modification_times`).
`a_drain_never_uses_a_host_that_truncates_modification_times` is expected to fail. It shows that choice with a host record of 0.2.0, and runs no old agent.

**Closed** by the redesign in [results.md](../results.md), which has deleted the code and the tests that this page names.
