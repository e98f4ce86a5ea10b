# TC1: a timeout of the drift vote lets a corrupt primary win

**Found by** an independent test of the core, run by a model. A page of the primary was zeroed. Its corrupt output was released if etcd or the spare paused, or if the differing step took 2 s.

**Cause.** The timeouts of the vote and of the takeover always ran, and each ended in the replacement of the backup. A spare that did not answer lost its vote at once.

**Fix.** The timeouts run only while output is held and the arbiter answers, and grow by twice the backlog of the spare. A silent spare keeps its vote, and is not replaced during one.
An outvoted primary does not compete with the claim of its backup before that timeout.

**Second cause.** A spare that paused was replaced after 350 ms by a copy of the primary. If that preceded the detection, the copy agreed with the primary. So did the copy for a migration or a drain.
A vote on output also waited only 1 s for a silent spare, and asked only one spare.

**Second fix.** The primary tracks passes over the memory in which the members were equal, since each shows that all earlier copies were intact.
It keeps an older spare, and delays a planned move, until such a pass has followed the newer copy. The digests of that pass run in quick succession unless the host of the older spare has failed.
Any spare can confirm the backup. One confirms the primary only if no unanswered spare is an older copy. The first vote in 30 s waits 15 s, after which the log for an absent spare is gone.
A repeated vote waits 1 s, since a nondeterministic program would otherwise freeze for 15 s after each crash of a spare.
A backup that has won a first vote also gets 15 s for its claim, in place of 1.2 s. A partition between it and the arbiter had let the outvoted primary continue. [Its spare now replaces it](TC1-failed-winner-of-a-vote.md).

**Seed 76887** of the simulator froze a match for over 3 s: a vote allowed a dead spare twice its backlog of one long tick. The backlog now counts only while the host of a spare is alive.
But that seed has a first drift and no other spare. Its dead spare cannot be told from a paused one, so the vote now waits longer there, and the check of P5 has an exception for exactly that wait.
A wrong state is worse than a freeze, and the bound after a crash of the primary is unchanged.

**Open.** See [NC1](NC1-fault-of-the-primary.md).

**Test.** `outvoted_primary_is_replaced_after_an_arbiter_outage`, `vote_on_memory_waits_for_a_paused_spare`, `vote_waits_until_the_spare_has_run_a_long_step`, `vote_on_output_waits_for_a_paused_spare`,
`copy_of_a_damaged_primary_does_not_outvote_the_absent_spare_that_it_replaces`, `planned_move_does_not_replace_the_intact_replicas_with_copies_of_a_damaged_primary`,
`spare_that_leaves_a_draining_host_votes_first`, `second_spare_votes_while_the_first_is_absent`, `backlog_of_a_dead_spare_does_not_prolong_a_vote`.

**Cost.** A first drift in the output freezes a match for 15 s if its only replaying spare is dead, and a migration with differing memory waits as long. A vote that holds output reads the record every 100 ms.
A move to a new copy, and the replacement of the oldest spare on a live host, take one more pass of digests. The log for a dead spare can be retained for 15 s although it has a successor.
