# A download failed on one unreadable copy, and blocked on a program that loops

An independent test of files and results, run by a model, found it. While the disk of the last primary gave I/O errors, 20 of 30 downloads
failed, although the backup had the files. For a program in an endless loop, the command returned after 66 s.

**Cause.** A host answered 200 before it read anything, and each retry went to it again. The timeout of an export counted only a process that used no CPU.

**Fix.** A host reads the first frame before it answers. After any failed read it refuses that archive for 30 s, so a retry reaches another
host. The export of a running match fails if the process has not begun it within 2 s. A final export still waits for a long step.

**Tests.** `serves_the_files_of_the_backup_if_those_of_the_primary_are_unreadable`, `a_live_export_does_not_wait_for_a_program_that_loops`.

**Cost.** None.
