# BL4: the download of an incomplete output succeeded

**Found by** the author of [the first fix](BL4-stop-and-logs-of-a-lost-match.md), a model, by reasoning.

**Symptom.** A match dies together with its hosts. `match logs` lacks what only their memory had, and exits with 0. If those hosts are removed, `match stop` exits with 0 although no byte is saved.

**Cause.** The longest copy on a disk counted as the length of the output. For a lost match it is only a lower bound.

**Fix.** The length is known only if the agents of all members still run when the first manifest is written, as after the death of their processes alone. The end records that, as `may_be_truncated`. Otherwise the request after the last byte fails with `may be incomplete`, for the output and the recording.
`has_unsaved_results` is also set if such a match has no saved byte.

| Rejected option | Reason |
|---|---|
| Only the agent of the primary must run | A new primary may not have run the last steps of its predecessor |
| No mark, and a test of the agents at each download | A complete output began to fail after the next restart or upgrade |
| A check in the command | Clients of the API would still get the wrong answer |

**Cost.** `match logs` of nearly every lost match exits with 1 after all its bytes, and `match recording` leaves them in `FILE.partial`. Release `2517e9da` exited with 0, and a manifest that it has written has no mark.

**Tests.** `the_downloads_of_a_match_that_has_died_with_its_agents_deliver_the_saved_bytes_and_fail`, `the_stop_of_a_lost_match_fails_if_all_hosts_with_its_output_are_removed`, `the_output_of_a_match_that_has_lost_only_its_processes_stays_complete_after_a_restart`.
