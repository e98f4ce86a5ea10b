# ZR1 to ZR3: gaps in the fix of ZH2

**Found by** an independent test of [that fix](ZH2-final-export-on-a-full-disk.md), run by a model.

| Id | Symptom and cause | Fix | Test |
|---|---|---|---|
| ZR1 | A disk that failed only at the sync still lost the files, since the process had ended. A later sync then passed | The sync is part of an attempt. It uses the descriptor that wrote the archive, also for a copy, and a failure removes the archive | `other_hosts_copy_final_files_that_a_member_cannot_sync` |
| ZR2 | A successful retry ended the process during a download, and that error hid the archive for 30 s | Only errors of stored files count as read failures | `a_failed_download_from_the_process_does_not_hide_the_archive` |
| ZR3 | In the shutdown of a fleet, the reservation of the kept process blocked the exit for good | An exit releases that reservation, hands the files over like stored ones, and fails if no host takes them | `an_agent_with_a_failed_disk_exits_once_the_draining_other_member_has_saved_the_files` |
| ZL3 | Found by a further such test: after the fix of ZR3, an exit discarded the files although the disk had room again | The exit waits for one more attempt | `an_agent_repeats_a_refused_export_before_it_exits` |

If that attempt failed too and no other host was up, the files were lost. [The exit now waits](ZH2-exit-and-hung-disks.md).

**Cost.** One more sync of each archive.
