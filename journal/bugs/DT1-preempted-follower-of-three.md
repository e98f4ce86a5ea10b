# DT1: a damaged primary won against two intact followers, of which one was preempted

**Found by** a model that compared the tests of the quorum with those of `2517e9da`. Simulator only.

**Symptom.** The primary of three members skipped a step of 900 ms. Both followers ran it, and the slower one was preempted. The primary overwrote both.

**Cause.** A preempted result equals no other, so one result stood against one, and the primary wins that.

**Fix.** A preemption takes about 1 s of CPU. If one replica is damaged and the two others with a result differ, the preempted one is intact, so the step is long. A primary for which that step was not even late, after 25 ms, is then the damaged one.
It hands over to the follower with a result. The vote still counts as undecided. A successor does not apply the rule to steps that it has adopted, since it does not know how long they took, so it does not hand the match back.

The time of the latest late step could not be used. It is not recorded while a dispute is open, so an intact primary that finished after the preemption would have lost to a damaged follower.

**What remains.** Damage that leaves the step long still gives one result against one (NC1).

**Tests.** `preempted_follower_of_three_members_does_not_let_a_damaged_primary_win`, and `preempted_follower_of_three_members_does_not_let_a_damaged_follower_win` for the opposite case.
