# Concurrent downloads crashed agents, and stalled ones destroyed the files of other matches

An independent test of limits and guards, run by a model, found both. 2,500 downloads at once made the agents of both members panic. With
1,024 unread downloads, another match could not save its final files.

**Cause.** Each download held one of the 1,024 file threads until its client had read it. Without a thread, a tar builder was dropped on an
asynchronous worker, where its last write panics.

**Fix.** A download reads a stored archive in frames and holds no thread between them. Reads for clients use 128 threads at most. An agent streams
256 downloads at once, and 32 of one match. A task aborts one whose client reads nothing for 60 s; a timeout inside the body would not run,
since nobody polls it.

**Tests.** `downloads_leave_threads_for_other_operations`, `stalled_downloads_block_only_their_own_match_and_then_fail`.

**Cost.** A further download waits for up to 15 s, and then gets a 503.
