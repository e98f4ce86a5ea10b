# ZH2: full disks at the exit lost the final files

**Found by** an independent test of the core, run by a model. `match stop` succeeded, and the files were gone although space returned a second later. With one full disk, they kept only one copy.

**Cause.** Each member made one attempt, logged its error, and killed the process that held the files.

**Fix.** After an error of the disk the process stays, and downloads read from it. The member repeats the export with a doubling delay, and asks two other hosts for copies.
A host that has fetched the files is listed as a holder even if it could not fetch all output.

**Tests.** `final_files_outlast_a_fault_of_all_disks` and `other_hosts_copy_final_files_that_the_disk_of_a_member_refuses`.

**Cost.** The process keeps its memory until a disk has the files, or the match is removed.
