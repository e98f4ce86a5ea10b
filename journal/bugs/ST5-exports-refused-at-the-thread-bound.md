# ST5: final files are discarded if many members end during a disk stall

**Found by** an independent test of stored data, run by a model.

**Symptom.** 1,020 matches ended during a stall of both disks, and 100 of them lost their files.

**Cause.** An export took one of the 1,024 threads for file operations, which refuse work at their bound. The refusal counted as the death of the process.

**Fix.** Exports have a pool of their own, which queues.

**Rejected.** A small pool with turns: a paused process has no timeout, so a few of them would block all others, and a hung disk would delay each turn by 5 s.

**Test.** `a_final_export_keeps_its_files_while_all_file_operations_wait_for_a_disk`.
