# TS2: one long syscall delays the tick (open)

**Found** by an independent test. A background thread that reads 100 MiB in one call stalls the tick for the whole call.

**Cause.** A slice ends only between syscalls.

**Attempt** (`04efb2dc`). A translated thread read and wrote regular files, `/dev/zero` and the random devices in parts of 1 MiB, each of which ended a slice.
Until the last part, other threads waited in calls on a descriptor that used the offset of that open file, or for a write the size of that inode.
A truncation by path did not wait, which [damaged files](ER1-truncation-during-a-split-write.md), so the attempt is undone.

| Rejected | Reason |
|---|---|
| Return a short count | Linux gives none for a regular file, and programs rely on that |
| Reserve the range first, and lock nothing | A reader of a growing file would see zeros |

**What a fix needs.** A lock that the node enforces in every change of its size or data, instead of a list of syscalls. `munmap`, `getrandom`, `sendfile` and `copy_file_range` need parts too.

**Test.** `other_threads_run_during_a_long_read_or_write` is expected to fail. `a_long_read_or_write_stays_whole` and `a_truncation_by_path_waits_for_a_long_write` guard the next attempt.
