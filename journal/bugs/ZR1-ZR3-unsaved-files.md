# ZR1 to ZR3: gaps in the fix of ZH2

**Found by** an independent test of [that fix](ZH2-final-export-on-a-full-disk.md), run by a model.

| Id | Symptom and cause | Fix | Test |
|---|---|---|---|
| ZR1 | A disk that failed only at the sync still lost the files, since the process had ended. A later sync then passed | The sync is part of an attempt. It uses the descriptor that wrote the archive, also for a copy, and a failure removes the archive | `other_hosts_copy_final_files_that_a_member_cannot_sync` |
| ZR2 | A successful retry ended the process during a download, and that error hid the archive for 30 s | Only errors of stored files count as read failures | The finder's script |
| ZR3 | In the shutdown of a fleet, the reservation of the kept process blocked the exit for good | An exit releases that reservation, hands the files over like stored ones, and fails if no host takes them | `an_agent_exits_with_an_error_if_no_disk_takes_its_final_files` |
| ZL3 | Found by a further such test: after the fix of ZR3, an exit discarded the files although the disk had room again | The exit waits for one more attempt | `an_agent_repeats_a_refused_export_before_it_exits` |

If that attempt fails too and no other host is up, the agent exits with 1 and the files are lost.

**Cost.** One more sync of each archive.
