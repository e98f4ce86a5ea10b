# QH2: a pause of 3 s during the final export lost the written files

**Found by** an independent check of a record of clients' requests, run by a model. Both match processes were paused while their agents ran, or one while the other host restarted.

**Cause.** An export failed for good once its process had neither answered nor computed for 2 s, and the process was then killed.

**Fix.** After those 2 s the export counts as stalled, as with [a hung disk](ZH2-exit-and-hung-disks.md). The end is recorded, and the process stays until it has exported, another host has the files, or it does not answer 40 s later.

**Test.** `a_final_export_outlasts_a_pause_of_its_process`.

**Cost.** A process that never resumes keeps its memory, and can delay a drain or an exit, for 40 s.

**Open.** A longer pause of all processes that have the files still loses them. A timeout of 10 minutes was tried, and failed `stops_a_match_whose_processes_both_hang`, which requires that a stop frees hung processes.
`a_final_export_outlasts_a_pause_of_5_minutes` is expected to fail.

**Closed** by the redesign in [results.md](../results.md), which has deleted the code and the tests that this page names.
