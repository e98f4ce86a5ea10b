# QM2: a backup that retired after the end of its match discarded the final output

**Found by** an independent test of recent fixes, run by a model. The failure of the host of the primary then lost that output.

**Cause.** A dismissal with the epoch of the end let a member without the arbiter retire. A backup writes the output of its last steps only after it has read the end.

**Fix.** The dismissal after an end has the epoch of the members, so the member waits for the arbiter.

**Test.** `a_stopping_agent_without_the_arbiter_keeps_the_final_results_of_its_backup`.

**Cost.** That part of [ZO7](ZO7-exit-without-etcd.md) stayed open until quorum replication, under which a member completes without the arbiter only after it has written the output of the exit.
