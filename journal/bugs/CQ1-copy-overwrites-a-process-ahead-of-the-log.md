# CQ1: a copy overwrote the last working process, which was ahead of the log

**Found by** an independent test of the fix of [BL2](BL2-records-of-a-hung-process.md), run by a model.

**Symptom.** Two members and a free host were partitioned for 0.8 s, and the process of the successor hung. After the partition the former primary had no process. The match stayed frozen, and was lost once the hung process was killed.

**Cause.** The successor had appended no record, so its log conflicted with nothing, and the other process was only ahead of it. Such a process verifies nothing, so it did not count as the last that could continue. The copy discarded it before the hung source had listed a page.

**Fix.** A process that is ahead of the log is kept during its copy, unless it contradicts the binding entry or another follower can continue.
The rules of BL2 had the same gap, by reading: they now also cover a record that is appended after the logs have matched, on the primary and on a claimant.

Giving the process up only once the source has listed its pages was rejected, since the source can still fail during the copy.

**Cost.** That repair [fills a second process](BQ3-whole-copy-after-each-drift.md).

**Test.** `successor_whose_process_fails_does_not_overwrite_the_process_of_the_former_primary`.
