# CQ2: two members with long steps keep deposing each other

**Found by** an independent test of the fix of [BL2](BL2-records-of-a-hung-process.md), run by a model. That fix caused it.

**Symptom.** After a partition, two members with ticks of 1.2 s took over up to 6 times, 300 ms apart. The freeze after the partition was up to 6.9 s instead of 1.9 s.

**Cause.** A primary sends its rival nothing while it runs the step that shows that its process works. The rival took over for that silence, and ran such a step itself.

**Open: the fix was undone.** In `412d9718`, a primary that had taken over from a stalled process waited for no step, which shortened the freeze to 1.2 s. A further independent test (CL1) showed that this loses a match:
the long step of a healthy winner looks like a stall, and a loser whose process spins then overwrote the only working process, in 2 of 2 runs. That is worse than the freeze.
Not tried: keep the other process until the first step of the new primary has finished.

Keepalives during the step were rejected. A long step looks like a spin, so they would need a timeout that is longer than any step, and a spinning winner would freeze the match for that time.

**Test.** `rivals_with_long_steps_take_over_at_most_once_after_the_partition`, which is expected to fail.

**CL2,** from the same test, is open too and has no test. The repair in place of a member whose discarded process still spins takes that process from the spare pool, and waits 10 s for it. The match froze for 10.8 s.
