# TT1, TT2: the files of an aborted match depended on one host

**Found by** an independent test of takeovers and stops, run by a model. Both came from the fix of [NO2](NO2-files-of-an-aborted-match.md).

- TT1. The backup died while the program was in a long step. After `match stop`, `match files` failed for good, although the primary had saved its archive.
- TT2. A match was stopped while its members were partitioned. The download failed once the host that had recorded the end was down.

**Causes.** A primary within a step named its backup as the only source of the files, dead or not. And only the other member ever copied the files, which is the host that an abort usually lacks.

**Fix.**

- A member within a step names itself if the other one is silent. Otherwise it names nobody: both run that step, and the process of either may be the one that hangs.
  A backup whose process has failed no longer names itself.
- The host of the named member asks the other member, and then any other host, for a copy, until one has it.
- A primary logs a signal only once its backup has answered after the request. The SIGTERM of a stop could otherwise run in the 250 ms after the backup's death, and the abort then made
  the results of a shutdown final that no other host had seen.

**What cannot be fixed.** With two hosts that cannot reach each other, the members stop at different steps and neither can undo one. Serving the files of whichever host is up would give two answers for one
match, one of which contradicts its output. The download fails instead until the named host returns. The archive of the other member stays in its `state_directory`.

**Tests.** `abort_within_a_step_never_depends_on_the_files_of_an_absent_backup`, `abort_within_a_step_accepts_the_files_of_a_member_that_answers`,
`a_stop_within_a_step_keeps_the_files_after_the_death_of_the_backup`, `a_third_host_copies_the_results_of_an_aborted_match`. `stops_a_match_that_has_no_host_for_its_repair` has its original assertion again, and also requires that the files lack the exit.

**Cost.** A signal takes one more round trip between the members.

**Closed** by the redesign in [results.md](../results.md), which has deleted the code and the tests that this page names.
