# TM4: `msync` did not set the modification time, and `munmap` replaced that of `utime`

- **Found by** an independent test of the virtual kernel, run by a model.
- **Cause.** Stores do not trap. Only the write-back at `munmap` detected them.
- **Fix.** `msync` and setting an explicit time compare the writers with the store, and keep a hash of each changed block. The write-back sets the time only for other changes.
  `msync` of more than 256 KiB sets the time without comparing, since a database syncs its whole mapping in each commit.
- **Rejected.** A write-back at those calls would double the memory of the changed pages.
- **Test.** `a_mapped_store_sets_the_modification_time_once`.
- **Cost.** `msync` reads up to 256 KiB of each mapping. Setting an explicit time reads all writable shared mappings of the file, as `munmap` does.
