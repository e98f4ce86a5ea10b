# YH7: a damaged entry of the content cache reached every later match

What remained is closed by [the immutable root](../immutable-root.md), which has replaced the mechanism and the tests below.

**Found by** an independent test of the history, run by a model. After one byte of a cached file had changed, each match that started on that host read the wrong byte, with no drift. After a truncation each start there failed.

**Cause.** An entry was hashed only at its insertion. In epoch 0 the primary runs alone, so no replica compares what it loads.

**Fix.** An entry that differs from its hash or cannot be read counts as absent and is copied again. The new bytes also go into the old file, for the processes that have it open.

| Use | The entry is hashed first |
|---|---|
| An open by a process, a repair, a spare that holds pages | If its size, times or link count have changed. That takes one `statx`, without I/O |
| A start, a first backup, a new replaying spare, a file that a match opens later | Also if its last hash is 60 s old, for damage below the file system. A repair waits 150 ms for this, and it goes on in the background |
| The agent reads the index of a tree or of the system | Always |

**Rejected.** The first fix hashed at every start and for every new replica, and only in the background for a repair or a later file. 40 starts that share 128 MiB took 27 s instead of 10 s,
and a follower could open the entry before the check.

**Still possible.** Damage that changes no metadata reaches the processes that run on that host, and those that start within 60 s of the last hash, like damage to their memory.
Only a hash at each use shortens that time, which is the rejected fix, and damage after the hash would still pass. `a_new_replica_finds_recent_damage_that_keeps_the_status` is expected to fail.

**Cost.** A host reads each entry that new replicas use once a minute. A repair can take 150 ms longer. A process whose entry is damaged gets no content unless the host has the original.

**Tests.** `a_new_match_replaces_damaged_cache_entries`, `a_new_backup_replaces_a_damaged_cache_entry`, `a_process_never_opens_an_entry_that_has_changed_since_its_verification`,
`damage_that_keeps_the_status_is_found_after_the_maximum_age_and_by_a_whole_read` and `matches_that_share_a_file_do_not_each_read_its_cache_entry`.

**Measured** once each, on a busy machine with four hosts: 40 starts that share 128 MiB read 520 MiB instead of 21,255 MiB, and took 12.3 s instead of 15.2 s.
With a file of 1 MiB they take 10 s, probably for the check of the system index at each start.
