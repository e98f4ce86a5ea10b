# TC1: a vote waited 20 s for dead hosts, since the only live follower was cut off

**Found by** the simulator: seeds 1454725 and 1725291.

**Symptom.** A vote waited for a dead host. The only live follower was cut off for 4 s and then took over, and the vote ended 19 s after it had begun.

**Cause.** A primary counts the absence of a replica for its successor only while it hears another replica, since it may be the one that is cut off.

**Fix.** An answer of the arbiter is such evidence too. A primary that is cut off from everything still counts nothing.

One that reaches only the arbiter now counts the absence of all followers. It could already decide without them after 15 s in its own epoch, so no vote ends sooner than it would have without a takeover.

At first a follower counted that time too. An independent test pointed out that a deposed primary, cut off from all hosts for 15 s, would then report running members as absent to its successor.
Only a primary counts it now. That change comes from reading, and has no test of its own.

**Test.** `vote_ends_after_15_s_although_the_only_live_follower_is_cut_off` runs both scenarios with the delays of 25 seeds. 27 of those 50 runs failed before.
