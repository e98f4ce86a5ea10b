# ST6, ST13: system files that a host had not checked

**Found by** an independent test of storage, run by a model: `cases/storage/idle_host_counts_without_files.py` and `replaced_etc_file_is_stale.py`.

| Id | Symptom and cause | Fix | Test |
|---|---|---|---|
| ST6 | Hosts that were upgraded while drained became members without the old files, and a drain of the others then gave `ESTALE`. A target accepted any view of its own files that was newer than the match, and a host without replicas never refreshes that | Before it counts, a target compares its directories unless it has within 1 s, and all files unless within 10 s | `a_host_that_was_upgraded_without_replicas_copies_the_old_files_before_it_counts` |
| ST13 | A replaced `/etc/services` was noticed only after 5 minutes. The frequent check compares directories, and the times of `/etc` are not in the tree | That check also compares the files of such a directory | `a_check_of_the_directories_finds_a_replaced_file_that_is_a_system_path` |

**Rejected.** A check for each transfer would keep eight threads busy during a drain or under constant pauses. A periodic check on idle hosts costs CPU for ever, and leaves a gap of its period.

**Cost.** A background copy waits for a check of about 0.1 s of CPU time at most once a second, and for a full one at most every 10 s. A repair for which players wait is unchanged.
