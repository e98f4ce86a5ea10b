# FS7: no follower took over, since none could fetch a file from the primary

**Found by** the simulator: seeds 1080253, 1878251 and 2458962.

**Symptom.** The links to the host of the primary stalled just after its program had opened a new file, and its process then starved or died. The match froze until the links worked again, in one seed with four members.

**Cause.** There were two. A follower that lacks a file reports its process as blocked, and no primary handed over to a blocked member. One that took over anyway had to adopt the highest log with its file, failed, and handed the match back.

**Fix.** A primary whose process is unusable or blocked, or is in a late step without a quorum, accepts such a follower as its last choice. A claimant does not hand back to the primary that has just asked it to take over.
It treats that log as one that does not arrive, and adopts that of another seal quorum. The record of the file was never released, since no commit quorum stored it.

An earlier attempt had stopped there, because the shorter log discards the process of the former primary. The [probe step](BL2-records-of-a-hung-process.md) now guards that.

**Cost.** If the disk of the follower is at fault and no other copy completes within 1 s, the follower takes over, cannot open the file either, and hands the match back.

**Test.** `follower_that_lacks_a_file_replaces_a_primary_that_starves_or_has_no_process` runs the three scenarios with the delays of 25 seeds. 22 of those 75 runs failed before.
