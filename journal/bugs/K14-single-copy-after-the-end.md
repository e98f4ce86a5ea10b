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
