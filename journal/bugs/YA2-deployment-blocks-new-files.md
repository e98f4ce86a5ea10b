# YA2: after a deployment and a drain, a match with `--read /` could not create files

**Found by** an independent test of the fix of WR3, run by a model. The executable was replaced on all hosts, and the match then got `ESTALE` when it saved its result.

**Cause.** Any held file that differed made a later primary refuse all requests outside the index, and a creation needs a lookup and a listing.

**Fix.** The change time tells a deployment during the match, which its first primary would show too, from hosts that already differed. A replaced declared file or a removal then refuses nothing,
and a changed opened file refuses only contents. A declared file never refuses more than contents.

**Tests.** `a_match_reads_and_creates_files_after_a_deployment_and_a_drain`, `a_deployment_during_a_match_refuses_at_most_contents`, `another_executable_from_before_the_match_refuses_only_contents`.

**Cost.** After a deployment, an old executable can read new files through `--read /`, as it can on Linux and on its first primary. The change time is compared with the wall clock of another host.
