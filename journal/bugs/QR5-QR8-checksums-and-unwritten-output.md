# QR5 to QR8: checksums and unwritten output at an exit

**Found by** an independent test and review of stored results, run by a model. QR8 was found during the fix of QR5.

| ID | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| QR5 | Damaged output counted as valid after a restart | The join of ZO4 removed the checksums of this run without verifying them | A copy that fails them is not joined | `a_join_keeps_the_checksums_of_a_damaged_segment` |
| QR6 | Unwritten output of a removed match stayed in memory, and an exit wrote it again | Retention removed only the directory | It releases those bytes too | `unwritten_output_is_released_with_the_directory_of_its_match` |
| QR7 | An exit that discarded unwritten output logged that results remain | The message ignored the buffer | It reports the loss, which [stays open](QH1-one-full-disk-loses-output.md) | `an_exit_reports_the_unwritten_output_that_it_discards` |
| Rest of QR6 | Unwritten output of a match whose directory was never created stayed in memory | Retention listed only directories | It also lists the matches in the buffer, and applies the same checks once one has had no replica for `retention` | `unwritten_output_of_a_match_without_a_directory_is_released` |
| QR8 | Damage in an incomplete copy counted as valid after a clean exit | The exit removed its checksums without verifying them (ZO5) | It verifies for up to 3 s, output before recordings. A segment that fails its checksums or a read keeps them | `an_exit_keeps_the_checksums_of_a_damaged_incomplete_copy`, `an_exit_removes_only_the_checksums_of_valid_segments` |

**Cost.** A join reads the segments of this run twice, so fewer copies fit in its 3 s.
The verification adds up to 3 s to an exit, or 6 s if unsaved final files make it sync twice. It has its own timeout, since sharing that of the join would widen ZO4.

**Open: the rest of QR8.** Segments that the 3 s do not reach lose their checksums unverified, since keeping them would bring back ZO5.
`damage_is_detected_after_the_verification_of_an_exit_has_timed_out` is expected to fail. The verification reads through the page cache, so it also misses damage beneath cached pages.

**Closed** by the redesign in [results.md](../results.md), which has deleted the code and the tests that this page names.
