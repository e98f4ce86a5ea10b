# BE4: an ended match has outdated Agones attributes

**Found by** an independent test, run by a model. A program set an annotation and exited. The first `ended` answer had the earlier value in 4 of 18 matches. If the host of the primary died then, 3 of 24 kept it.

**Cause.** Only the primary stores reports, at an interval, and wrote the last one after the end. No member takes over after an end.

**Fix.** The member that claims an end first stores its latest committed report. While shard 0 is unavailable, the claim fails and is repeated.

**Cost.** The end of a match with the SDK takes one more read, and often a write. It is not recorded during an outage of shard 0.

**Test.** `the_final_annotations_are_stored_before_the_end`.
