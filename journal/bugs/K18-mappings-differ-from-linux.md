# Mappings did not follow their files

- **Found by** the project's own design review and manual.
- **Symptom.** `MADV_DONTNEED` kept the program's changes in a private mapping of a written file. A shared mapping through a read-only descriptor
  missed later writes. An access beyond the end of a file read zeros, and a store there was dropped.
- **Cause.** Only shared mappings of written files were recorded.
- **Fix.** Every file mapping is a view that follows writes and changes of size. Pages beyond the end raise `SIGBUS`, or give `EFAULT` in a syscall.
  `mprotect` gives `EACCES` for a shared mapping of a read-only descriptor, and `MADV_FREE` gives `EINVAL` for a file.
- **What differs.** POSIX leaves open whether a private mapping sees later changes of its file. Here a private page follows `write` while it equals
  the file, and sees the stores of a shared mapping once that is unmapped. The segments that `execve` loads are not views.
- **Tests.** `mappings.rs` in the conformance tests, which also run natively.
- **Cost.** A write to a file is repeated in each mapping of those bytes. It applies from machine version 3.
