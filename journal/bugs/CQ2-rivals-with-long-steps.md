# CQ2: two members with long steps kept deposing each other

**Found by** an independent test of the fix of [BL2](BL2-records-of-a-hung-process.md), run by a model. That fix caused it.

**Symptom.** After a partition, two members with ticks of 1.2 s took over up to 6 times, 300 ms apart. The freeze after the partition was up to 6.9 s instead of 1.9 s.

**Cause.** A primary sends its rival nothing while it runs the step that shows that its process works. The rival took over for that silence, and ran such a step itself.

**Fix.** A primary that has taken over from a stalled process waits for no step: it is the only one that is not known to have stalled. It still withholds the log while its process is blocked.

Keepalives during the step were rejected. A long step looks like a spin, so they would need a timeout that is longer than any step, and a spinning winner would freeze the match for that time.

**Test.** `rivals_with_long_steps_take_over_at_most_once_after_the_partition`.
