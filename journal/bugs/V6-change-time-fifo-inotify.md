# `st_ctime` was wrong, a FIFO opened without its other end, and `inotify` missed changes

- **Found by** an independent test of the file system, run by a model, which also found the stale `/proc/self/fd` of V9.

| Symptom | Cause | Fix |
|---|---|---|
| A retention job deleted a fresh copy of an old file | `st_ctime` was `st_mtime` | A node has a change time, and a host file brings its own |
| 5 of 10 messages through a FIFO were lost | `open` never blocked, and the last close discards unread bytes | `open` creates its end and waits for the opposite one, as on Linux |
| 512 of 1,000 new files were reported | A queue of 1,024 events | 16,384 |
| No event for a replaced or unlinked open file | No `IN_ATTRIB` for link counts | It is raised, as are the events of `chown` and of an exchange |
| No event for a renamed open file; `/proc/self/fd` named another file | An open file kept the path of its open | A rename or removal updates the open files of the entry and below it |

- **Rejected.** The start of the match as the change time of declared files: programs pick their newest file by it.
- **Tests.** `files::changes` and `files::fifos` in the behaviour tests of the kernel, `a_declared_file_has_its_change_time`, and
  `matches_linux_on_inotify_and_descriptor_paths`, which compares random operations with Linux.
- **Cost.** Renaming or removing a directory or an open file scans the open files. An entry of a declared index grows by up to 12 bytes. It applies from machine version 3.
