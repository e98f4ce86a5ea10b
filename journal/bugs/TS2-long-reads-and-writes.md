# TS2: one long syscall delayed the tick

**Found** by an independent test. A background thread that read 100 MiB in one call stalled the tick for the whole call.

**Cause.** A slice ended only between syscalls.

**Fix.** A translated thread reads and writes regular files, `/dev/zero` and the random devices in parts of 1 MiB. The call is repeated like a blocked one, so it keeps its file if the descriptor is closed, but no signal interrupts it. Each part ends a slice.
Until the last part, other threads wait in calls that use the offset of that open file, or for a write the size of that inode. They give their turn to the owner.

| Rejected | Reason |
|---|---|
| Return a short count | Linux gives none for a regular file, and programs rely on that |
| Reserve the range first, and lock nothing | A reader of a growing file would see zeros |

**What remains.** These still run whole: `munmap`, `getrandom` of up to 32 MiB, `sendfile` and `copy_file_range`, a second long transfer beside the first, and those of a child process, which could be stopped with the lock.
A truncation by path does not wait for the lock.

**Test.** `a_long_read_or_write_runs_in_parts_and_stays_whole`.
