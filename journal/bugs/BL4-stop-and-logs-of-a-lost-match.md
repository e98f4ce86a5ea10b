# BL4: `match stop` and `match logs` of a lost match succeed without its output

**Found by** an independent test of the fix of JL1, run by a model.

**Symptom.** Both disks were full, and both processes were killed. `match stop` exited with 0 while the output was only in the memory of the agents. After their restart, `match logs` ended near tick 695 of 3,100 with exit code 0.

**Cause.** `has_unsaved_results` was false for any lost match. And only a manifest recorded the lengths of a lost match, so they vanished with the bytes.

It is no regression of the fixes of ST12 and JL1, as was suspected. The earlier build exited with 0 in 4 of 6 runs. In a failing run whose files were read, a follower had fetched 9 later bytes, which fitted into the last block of its file and so left a visible gap.

**Fix.**

- A reconciler that cannot write the manifest of a lost match records the longest lengths that it has seen, as `unsaved_lengths`. They are a lower bound for each later download.
- The manifest has `has_gap`. `has_unsaved_results` covers a lost match, those lengths and that gap, so `match stop` also fails for an ended match whose output has a gap.
- A download of a lost match fails if no host has any byte of it.

**Rejected.** Setting `artifact_lengths`: it is final, and a host that returns may have more. Writing the lengths to the arbiter while the match runs: that adds writes for each match, and still lags.

**Cost.** One more write for a lost match whose results cannot be saved. `match stop` of a lost match exits with 1 while one of its hosts is down, and `match logs` does for a lost match that has printed nothing.

**What remains.** If the hosts die together with the match, nobody knows what their memory had. [A download now says so](BL4-incomplete-output-succeeds.md).

**Tests.** `the_record_of_a_lost_match_keeps_the_length_of_output_that_no_disk_has_taken`, `neither_a_stop_nor_a_download_succeeds_if_a_lost_match_has_output_that_no_disk_has_taken`.
