# MA7: a changing system file made each start scan and store a whole index

**Found by** an independent test of the manual, run by a model.

**Symptom.** While one file in the system directories kept changing, each start read all directories again on four hosts, and stored an index of 10 MB on each.

**Cause.** A comparison ended at the first change and told the scan nothing. The cache knew only whole entries.

**Fix.**

- A comparison returns the largest unchanged subtrees, and the scan copies those from the previous index. It reads only the changed directories and their ancestors.
- The cache keeps the first index as a base in memory. The file of a similar one holds only the [delta](../small-copies.md#the-index), and each read restores the index and checks its hash. The log, the recordings and the other hosts still see whole indexes.
- A delta has the number of the children of a directory instead of their range. One added file shifted all later ranges, which made the delta half of the index.

Three alternating runs of ten starts on four hosts, with 157,000 system files and a line appended to one before each start. The load average was 60 to 85, and the new build is a development build, against a release build.

| For each start | Before | After |
|---|---|---|
| Growth of all caches, KiB | 39,058, 39,059, 39,056 | **66, 64, 66** |
| CPU time of all agents, s | 6.6, 6.4, 6.1 | 4.6, 3.8, 4.2 |

Of that CPU time, 1.9 s are the comparisons of [CR16](CR16-each-start-reads-all-system-files.md). Much of the rest was the decoding of each entry for its range of children, in about nine passes on each host.
The last byte of an entry now tells a file without that: 3.8, 4.4 and 4.1 s against 4.4, 5.0 and 4.9 s, alternately at a load average of 80 to 105. The caches then grew by 82 KiB.

| Option | Verdict |
|---|---|
| Declare the changed files over the old tree | Declared files are writable, and the followers would search for the old versions |
| A tree that is a base and a patch in the log | It changes prerequisites and recordings, which old agents read too |
| Keep the deltas in memory | Their number grows with the `retention` time, and only the disk has a budget |

**What remains.** Each version is still encoded as a whole, and takes 10 MB in the memory of a primary whose matches use it.

**Tests.** `the_cache_stores_only_the_difference_of_each_new_index`, `a_change_of_one_file_makes_a_scan_read_no_unchanged_subtree` and `each_kind_of_change_reaches_the_next_match_and_gives_the_tree_of_a_first_scan`.
