# The rest of ZH2: an exit or hung disks lost the final files

**Found by** independent tests of [the first fix](ZH2-final-export-on-a-full-disk.md), run by a model. The last row is QE5 of a further such test.

| Symptom | Cause | Fix |
|---|---|---|
| An agent that exited while no disk took the files lost them, and logged that they remained | The fix of ZR3 let it exit after one more attempt | It waits until its disk or another host has them, or the match is removed. A second signal logs the loss |
| Hung disks started no hand-over, and the process was killed after 10 minutes | The thread that read the process also wrote the disk, so the process could serve nobody | Another thread writes. After 5 s without progress, or 60 s in a sync, the process serves the files as after an error |
| A disk that had been full for an hour could be tried only an hour later | The delay doubled without a bound | It is at most 30 s, and 5 minutes for a further copy |
| A slow download from the process could end that process | A repeated export took the busy process for hung | Only a first attempt does |

An exit that always waited would bring back ZR3, where the other member has saved the files and exits too. That member now reports its synced archives before it exits.
A mark in the arbiter was rejected, since each shutdown of a fleet would then write the records of all ended matches.

**Tests.** `tests/commands/unsaved_files.rs`. `only_a_second_signal_discards_final_files_that_no_disk_takes` replaces a test that required the exit with the loss.

**Cost.** An agent with a failed disk also waits if the other member has saved the files but crashed, or could not report within 3 s, and no third host is up.
A final export uses one more thread. A disk without room for the files is filled every 30 s while no other host takes them.
