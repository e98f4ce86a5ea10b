# CF1: writes to an open system file that the kernel does not report

**Found by** an independent test of the first fix of [CR16](CR16-each-start-reads-all-system-files.md), run by a model. It was a regression of that fix, and no release has it.

**Symptom.** A process changed a system file through a mapping or `io_submit`, and kept it open. The next match got `ESTALE`, or silently the old content.

**Cause.** Such a write changes the times of the file, but has no fanotify event until the last close.

**Fix.** The use of fanotify is gone, and each start compares the status of every file again. That reopens CR16.

**The same kind.** Linux changes the times only at the first store to a clean page. A store to a page that was dirty when the scan hashed the file was therefore never noticed, also in `2517e9da`.
The scan now starts the write-back of a file before it hashes it, as the copy of a declared file does.

| Option | Verdict |
|---|---|
| Also compare each file whose content is cached | Built first (`70c01da2`). It removed the silent case, and left `ESTALE` |
| Verify the status at the first use, and log the newer version if its change time precedes the start | A file that has changed both before and after the start looks like one that has changed only after it. The match would get the version from before both. The followers would not hold the logged version either, so the answer would depend on the primary |
| Also compare each file that has had an open event | The event has no access mode, and misses a writer that is older than the marks |
| Test for writers with a read lease, or with `ETXTBSY` | The first needs the owner of the file or `CAP_LEASE`, and the second an executable file |
| Compare all files on the primary, and keep the marks on the followers | The tree would be exact, for a quarter of the cost. But a follower would count while it lacks a file |

**What remains (SY1).** tmpfs has no write-back, so only the first store to each page changes the times. Nothing but a new hash of all files at each start shows a later one, and a host whose root is on tmpfs has gigabytes there.

**Tests.** `a_store_to_an_open_mapping_reaches_the_next_match`, `a_store_to_a_page_that_was_dirty_at_the_scan_reaches_the_next_match`, and for SY1 `known_issues::a_further_store_to_a_page_on_tmpfs_reaches_the_next_match`.
