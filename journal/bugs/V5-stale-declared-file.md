# A new match read an old version of a declared file

An independent test of files and results, run by a model, found it. A process of the host changed a declared file through a shared mapping after one match had
captured it. All later matches on that host got the old content.

**Cause.** The cache identifies a version by its ctime, which Linux updates only at the first write to a clean page. On tmpfs, an experiment showed no update at all
if the page is read first.

**Fix.** Before it reads a file, the cache starts the write-back of its dirty pages, which write-protects them. On overlayfs that takes `fdatasync`; elsewhere that call
was rejected, since it can flush the disk for each of a million clean files. Files on tmpfs, ramfs and hugetlbfs are read at each start.

**Test.** `a_change_through_a_mapping_reaches_the_next_match`.

**Cost.** The first start after a deployment waits for the disk to accept the dirty pages. Each start reads declared files that are on tmpfs.
