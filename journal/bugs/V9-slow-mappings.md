# SQLite with `mmap_size` ticked at a third of its rate

- **Found by** an independent test of the file system, run by a model.
- **Symptom.** A 30 Hz server with a 48 MiB database ran at 8.5 Hz. A writable mapping of a sparse file of 1 GiB froze its match for 1 s.
- **Cause.** SQLite maps its database again after each write by another connection. Each `mmap` copied the whole file, holes included, and each
  `munmap` compared it with the store.
- **Fix.** Holes are not copied, and a mapping that was never writable is not compared; that gave 10.7 Hz. The runtime also keeps the pages of an
  unmapped read-only copy until the step ends or a file changes, and moves them into the next mapping of the same bytes.
- **Second part.** Unmapping a writable mapping of 3 GiB froze the match for 0.8 s, since every page was compared with the store. Now only the pages are compared that the host has
  allocated, or that the store holds. That set differs between replicas, but always contains the changed pages.
- **Rejected.** `MADV_POPULATE_WRITE` shortened a copy of 48 MiB only from 41 to 32 ms.
- **What remains.** The first mapping of a written file copies it, as does each mapping of a changed host file.
- **Tests.** `mapping_a_file_again_in_one_step_does_not_copy_it_again` and `a_file_that_is_mapped_again_shows_its_current_bytes`.
- **Cost.** None that a program can observe. It applies from machine version 3.
