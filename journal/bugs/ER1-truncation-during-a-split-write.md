# ER1: a truncation during a split write damaged the file

**Found** by an independent test, run by a model, in the unreleased fix of [TS2](TS2-long-reads-and-writes.md). While one thread wrote 24 MiB in one call, another opened the file with `O_TRUNC` and wrote 5 bytes.
Linux leaves those 5 bytes. A match left them, a hole and the tail of the long write, in 10 of 10 saves, and no call failed.

**Cause.** The write ran in parts, and its lock was checked for a list of syscalls with descriptor arguments. `open`, `openat`, `creat` and `truncate` resized the node between two parts.

**Fix.** The split is undone. A read or write runs whole, so it is atomic against every other operation.

**Rejected.** Adding those four calls to the list. Nothing would show that it is then complete, and a damaged file is worse than a late tick.

**Cost.** TS2 is open again.

**Test.** `a_truncation_by_path_waits_for_a_long_write`.
