# ST14: old agents fail the download of a lost match after a drain

**Found by** an independent test of stored data, run by a model.

**Symptom.** During a rolling upgrade, `match logs` through an agent of release 0.2.0 exited with 1, since a drained host was down.

**Cause.** A drain entered its host in `drained_hosts` only while there was no manifest, which that release cannot read.

**Fix.** It does so in either case.

**Test.** `cases/storage/old_agent_waits_for_drained_spare.py`, with the host of a member in place of that of the spare. It needs a build of that release.
