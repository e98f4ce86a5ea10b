# Released output kept one copy for good if the match ended soon after a failover

The project's journal knew the gap. An independent test of files and results, run by a model, showed that it outlasts the match: the last backup
lacked nearly all output, and `match logs` failed once the last primary was down.

**Cause.** A transfer for which players wait omits output beyond 256 KiB. The repair of such gaps visited only live replicas, once a second.

**Fix.** After the end, each member compares its copy with the record, and fetches the output, recording or files that it lacks. It retries until the
match is removed, also after a restart. A new backup starts its repair at once. Until that has finished, the bytes are on the surviving member and on
the disks of earlier ones; if none of them is up, a download fails and names the range. Holding output until up to 577 MiB are copied was
rejected, since it would break the limit of 3 s.

**Test.** `a_member_completes_its_copy_after_the_end`.

**Cost.** A member with an incomplete copy reads the record every 30 s while the other host is down.

## A repair gave up while a former member was down

Found while [UO5](UO5-drain-loses-output-of-a-running-match.md) was fixed.

**Cause.** If only a former member had the bytes and did not answer, the repair of a running match skipped the gap until the next epoch.

**Fix.** It repeats until the copy is complete, at intervals that double from 1 s to 30 s.

**Test.** `a_member_fills_its_gap_when_a_former_member_returns`.

**Cost.** A gap that no host can fill costs each member one search every 30 s.

## Open: the second disk fails before the repair

Released output is on the disks of both members and of the spare. If all of them fail before a repair has copied it, it is gone. No fix is possible:
the bytes were released before the first failure, so holding new output, or reporting `protected` later, does not shorten the time with one copy.
Only more copies make it less likely, and the spare has one where a third host exists. A download names the missing range.

**Test.** `output_outlives_the_disks_of_both_members_that_fail_before_a_repair`, which is expected to fail.

**Closed** by the redesign in [results.md](../results.md), which has deleted the code and the tests that this page names.
