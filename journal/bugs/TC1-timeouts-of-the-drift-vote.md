# TC1: a timeout of the drift vote lets a corrupt primary win

**Found by** an independent test of the core, run by a model. A page of the primary was zeroed. Its corrupt output was released if etcd or the spare paused, or if the differing step took 2 s.

**Cause.** The timeouts of the vote and of the takeover always ran, and each ended in the replacement of the backup. A spare that did not answer lost its vote at once.

**Fix.** The timeouts run only while output is held and the arbiter answers, and grow by twice the backlog of the spare. A silent spare keeps its vote, and is not replaced during one.
An outvoted primary does not compete with the claim of its backup before that timeout.

**Open.** A spare that pauses is replaced after 350 ms by a copy of the primary. If that precedes the detection, the copy agrees with the primary, and the case with a paused spare still fails.
A vote on output also waits only 1 s for a silent spare. A timeout of 15 s passed the simulator's tests, but would freeze a nondeterministic program for that long after the crash of its spare.

**Test.** `outvoted_primary_is_replaced_after_an_arbiter_outage`, `vote_on_memory_waits_for_a_paused_spare`, `vote_waits_until_the_spare_has_run_a_long_step`.

**Cost.** A repair for drift waits 1 s for a dead spare, and a migration with differing memory up to 15 s. A vote that holds output reads the record every 100 ms.
