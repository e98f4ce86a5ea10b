# YH7: a damaged entry of the content cache reached every later match

**Found by** an independent test of the history, run by a model. After one byte of a cached file had changed, each match that started on that host read the wrong byte, with no drift. After a truncation each start there failed.

**Cause.** An entry was hashed only at its insertion. In epoch 0 the primary runs alone, so no replica compares what it loads.

**Fix.** A primary hashes an entry again whenever a match first names it: files, packs, and the indexes of trees and of the system. An entry that differs or cannot be read counts as absent and is copied again. No process can open it meanwhile.
The host of a first backup or of a new replaying spare does the same before the copy. A repair, a spare that holds pages and a file that is opened later do not wait: a background task verifies the entries that were not verified in the last 60 s.

**Rejected.** Comparing the size and time of an entry misses damage below the file system. Hashing at each open by a process would stall a step for as long as a large file takes.

**Still possible.** Damage after the verification reaches the running processes of that host, like damage to their memory. A process keeps a damaged file that it has open.

**Cost.** Each start reads and hashes all declared bytes, where it read only their metadata. So does each new replaying spare. Concurrent ones share that read.

**Tests.** `a_new_match_replaces_damaged_cache_entries` and `a_new_backup_replaces_a_damaged_cache_entry`.
