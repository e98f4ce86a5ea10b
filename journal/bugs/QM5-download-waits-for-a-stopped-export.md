# QM5: `match files` waits 5 s for a stopped export

**Found by** an independent test of repairs, run by a model. If the process of the primary is stopped during its final export, a download takes 5.6 s instead of 0.3 s, although the backup has the files. The result is correct.

**Cause.** Since QH2 the export stays pending for 40 s, so the download waits for the 5 s timeout of that host before it asks the other.

**Open.** No fix was attempted. The proposal is to ask the other holder first while an export is stalled. The stalled host must stay a source, since its process can have the only copy ([ZH2](ZH2-exit-and-hung-disks.md)).

**Closed** by the redesign in [results.md](../results.md), which has deleted the code and the tests that this page names.
