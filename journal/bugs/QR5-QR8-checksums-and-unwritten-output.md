# QR5 to QR8: checksums and unwritten output at an exit

**Found by** an independent test and review of stored results, run by a model. QR8 was found during the fix of QR5.

| ID | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| QR5 | Damaged output counted as valid after a restart | The join of ZO4 removed the checksums of this run without verifying them | A copy that fails them is not joined | `a_join_keeps_the_checksums_of_a_damaged_segment` |
| QR6 | Unwritten output of a removed match stayed in memory, and an exit wrote it again | Retention removed only the directory | It releases those bytes too | `unwritten_output_is_released_with_the_directory_of_its_match` |
| QR7 | An exit that discarded unwritten output logged that results remain | The message ignored the buffer | It reports the loss, which [stays open](QH1-one-full-disk-loses-output.md) | `an_exit_reports_the_unwritten_output_that_it_discards` |

**Cost.** A join reads the segments of this run twice, so fewer copies fit in its 3 s.

**Open: QR8.** A clean exit also removes the checksums of incomplete copies without verifying them (ZO5), so a later run misses damage that no sync has reported.
A verification was not built: each exit would read the recordings of all moved matches, and a timeout would bring back ZO5.
`an_exit_keeps_the_checksums_of_a_damaged_incomplete_copy` is expected to fail.

**Rest of QR6.** Retention does not see a match whose directory was never created. Its bytes stay in memory, within the bound of 64 MiB.
