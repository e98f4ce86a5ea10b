# WR3: `--read /`, `/etc`, `/usr` and `/usr/local` mixed the files of two hosts

What remained is closed by [the immutable root](../immutable-root.md), which has replaced the mechanism and the tests below.

**Found by** an independent test of the fixes of K18 and X8, run by a model. After a failover, a file that only such a path showed had the version of the new host.

**Cause.** These paths are not captured, and the system index covered only what every match sees.

| Files | Fix |
|---|---|
| In `/etc` and `/usr` | The index of a match covers what its read paths show there, with private files. Matches without them share a smaller index, which reveals no further name |
| Elsewhere in `/` | A later primary serves them only if it has the same content for each file outside the system trees that the match holds. This is the validation of a read set: the match could have read all of it on that host |
| Seen, but not opened | A later primary sends content without metadata. The node keeps its times, and another size or a missing file gives `ESTALE` |

**Rejected.** An index of all of `/` has no bound, and would read network mounts and home directories. Validating the system libraries too would refuse all of `/` after each upgrade of libc.

**What remains.** Outside `/etc` and `/usr`, a match that holds no differing file gets the version of the new host, which nothing can compare with that of a dead one. Metadata and listings are not part of the read set.
`an_unopened_file_outside_the_index_is_compared` is expected to fail.

**Tests.** `a_file_that_only_a_read_path_above_the_system_directories_shows_is_compared`, `paths_outside_the_index_are_stale_while_an_opened_file_differs`,
`content_without_metadata_must_have_the_size_that_the_program_has_seen`, and `the_read_path_root_gives_no_mix_of_two_versions` on a cluster.

**Cost.** The first start with such a path on an agent takes a scan of its own, 1.4 s here. After a failover, a file of `/etc` that is specific to a host gives `ESTALE` at its first open.
So does each first read outside the index if a file that the match has opened has changed since, even on all hosts; see [YA2](YA2-deployment-blocks-new-files.md).
