# A download omitted changed declared files, and the content of a renamed directory

Two independent tests of files, run by models, found it. A program renamed its declared `world` to `backup`, and the download had an empty `backup`.
A world-writable file of root that the program had changed was absent. Both downloads exited with 0.

**Cause.** An export listed only marked nodes. A rename marked only the directory, a write only a file of the match's user, and `chmod` and `utimensat` nothing.

**Fix.** Every change marks a file. An export has all entries of a directory whose path differs from its host path, and takes those that the program never
looked up from the index of the declared tree. Loading them at the rename was rejected, since a tree can have four times the limit of nodes. Only a directory that
the host supplies on request is loaded then. Files that the program cannot read are omitted.

**Test.** `an_export_has_all_of_a_moved_directory_and_each_changed_declared_file`.

**Cost.** From machine version 3, renaming a directory that only `--read /` or a system directory covers waits for a copy of its files.
