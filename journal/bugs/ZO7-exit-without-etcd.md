# ZO7: an agent without etcd did not exit after SIGTERM

**Found by** an independent test of the operator's tools, run by a model.

**Cause.** A replaced member retired only after it had read its record, so the drain counted it as needed for good.

**Fix.** On a draining host, a member retires once the arbiter has been unavailable for 10 s after another host has proved the replacement. The proof is a dismissal
by the other member with a later epoch, or any later epoch while the member has no claim of its own.

**Test.** `an_agent_without_the_arbiter_exits_once_its_members_are_replaced`.

**Cost.** Such a member does not return as a voter.

**Ended matches.** A member of a match that had ended waited for the arbiter or a second signal. A dismissal with the epoch of the end was tried, and
[lost the final output](QM2-retired-backup-discards-final-output.md). Under quorum replication a member that has reproduced the released exit has the final results whatever the
record says, so it completes as soon as a peer reports an end. The primary announces the release before it records the end. The test is
`an_agent_without_the_arbiter_exits_once_its_matches_have_ended`. After an abort, a member still needs the record, which names the final replica.
