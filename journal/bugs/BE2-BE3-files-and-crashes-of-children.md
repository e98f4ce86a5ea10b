# BE3 and BE2: an open file of a reaped child lost the match, and a wrapper replaced its core file

**Found** by an independent test of child processes, before their release.

## BE3

**How it showed.** A server kept `/proc/PID/stat` open, waited for that child, and renamed its open log. Every replica panicked.

**Cause.** An open file names its parent directory without a counted reference. `unlink` and `rename` repair that, but the removal of a directory in `/proc` did not. The directory of an exited thread had the same fault.

**Fix.** That removal gives such files the parent of the removed directory. Counting the reference was rejected, since it would change the inode numbers of existing recordings.

**Test.** `open_files_of_a_reaped_child_in_proc_survive_a_rename`.

## BE2

**How it showed.** Behind `timeout` or `npm start`, `match show` and the core file described the wrapper.

**Cause.** Both send themselves the signal that has ended their child, and only the latest crash is kept.

**Fix.** A process that sends itself the signal by which a descendant has crashed within 5 s reports no crash of its own. The flag of `PR_SET_DUMPABLE` would have covered only `timeout`.

**Cost.** A server that calls `abort` within 5 s of the `abort` of its helper leaves the core file of the helper.

**Test.** `a_wrapper_that_repeats_the_signal_of_its_child_leaves_the_core_file_of_the_server`.
