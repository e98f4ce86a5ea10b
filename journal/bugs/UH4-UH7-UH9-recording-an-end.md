# UH4, UH7, UH9: three faults in the recording of an end

**Found by** an independent check of a record of clients' requests, run by a model. All three were in code that is newer than 0.2.0.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| UH4 | A failover after the exit cut a lagging player that had been silent for only 1 s | The backup counted the 6 s of silence, although it hears no player | The primary tells it every 250 ms that a session answers | `new_primary_waits_for_a_player_that_has_answered_its_predecessor` |
| UH7 | A match whose exit was committed was recorded as lost, so its files were refused | A member without a process always claimed `Lost` once the other was gone | It claims the exit, if that is committed | `members_without_processes_record_a_committed_exit` |
| UH9 | The output of an aborted match stayed shorter than its record said | A drain added its host to the record before the primary read it. The primary then took it for another's claim, and kept its last bytes | The comparison ignores `copy_hosts` | `aborted_primary_stores_the_recorded_output_after_a_drain_has_added_a_host` |

Counting the silence only on the primary was rejected for UH4: repeated failovers would then keep a match with dead players for the full 2 minutes.

**Cost.** Four small messages a second, while a match that has exited delivers its last updates.
