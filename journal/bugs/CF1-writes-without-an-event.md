# CF1: writes to an open system file that the kernel does not report

**Found by** an independent test of the fix of [CR16](CR16-each-start-reads-all-system-files.md), run by a model. It is a regression of that fix, and is **fixed only in part.**

**Symptom.** A process changed a system file through a mapping or `io_submit`, and kept it open. The next match got `ESTALE`. If an earlier match had read another path with the same bytes, it silently got the old content.

**Cause.** Such a write changes the times of the file, but has no fanotify event until the last close. Each check therefore compared the paths that matches had used, but the cache is keyed by hash.

**Fix.** A check compares each file whose hash is in the cache, under any path. Listing those takes one pass over the index after the cache has got a new entry. The list of used paths is gone.

**What remains.** For any other file, the tree of the next match has the old hash. Its load fails that hash, so the match gets the old version from another host or an image, or `ESTALE`. Later matches are right.

| Option | Verdict |
|---|---|
| Also compare each file that has had an open event | The event has no access mode, and the kernel merges opens with closes. One backup of `/usr` would end the gain for good. It misses a writer that is older than the marks |
| Test for writers with a read lease | It needs the owner of the file or `CAP_LEASE`, and the packaged agent has neither |
| Undo the fix of CR16 | That costs every start 1.3 s of CPU time. This bug needs a program that keeps a world-readable file in the system directories open, and writes to it in one of those two ways. `hidden_paths` excludes such a file |

**Tests.** `a_store_to_an_open_mapping_is_found_at_once_if_the_old_content_is_cached`, and for the rest `known_issues::a_store_to_an_open_mapping_reaches_the_next_match`.
