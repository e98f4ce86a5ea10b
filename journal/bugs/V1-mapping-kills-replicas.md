# A read-only mapping of a large file killed every replica

- **Found by** independent tests of the file system, run by a model.
- **Symptom.** Mapping a sparse file, or a declared SQLite database that was opened for writing, made the agents kill all replicas at the same
  step. A pool of SQLite readers with `mmap_size` aborted its match. One `read` of 2 GiB into `MAP_NORESERVE` memory also lost a match.
- **Cause.** `mmap` copied the whole file, holes included, into pages that counted against no limit. Resident memory was checked only between syscalls.
- **Fix.** A mapping is a *view*: it maps the host content directly, leaves holes untouched, and copies only written pages, which are charged
  first, so `mmap` can return `ENOMEM`. A further copy of the same pages must leave as much memory free as it takes, so that SQLite falls back to
  `read` before `malloc` fails. Syscalls check resident memory after each 32 MiB that they copy, and the match then ends as `aborted`.
- **Rejected.** Filling pages at their first fault: a syscall that reads such a page cannot wait for it. Keeping all files in shared memory:
  writes through a mapping would escape the write tracker, and the pages would escape the agent's poll.
- **Tests.** `mappings.rs` in the conformance tests.
- **Cost.** A written page that a read-only mapping shows counts twice. It applies from machine version 3.
