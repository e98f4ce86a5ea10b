# K5 and K6: a healthy match is sealed into an arbiter outage

**Found by** an earlier audit, and shown by an independent test of the arbiter, run by a model. A pause of 200 ms just after the start of an outage, or while the arbiter only read, froze 4 of 4 matches for all 12 s.

**Cause.** Any answer of the last 500 ms permitted a seal, and a seal is never withdrawn.

**Fix.** A seal needs a stored write that was sent after the last message of the other member. A window of about 50 ms remained, until the quorum protocol put the claim before the seal. A probe can also take the last room of a full disk.
`/readyz` and `arbiter_reachable` read only shard 0, and now read every shard.

**Rejected.** A probe after the decision adds a whole round trip to each takeover. A key for each host would outlive its host, and an unconditional put needs none.

**Tests.** `arbiter_outages.rs` of the simulator, and `probes_and_checks_see_the_outage_of_one_shard`.

**Cost.** One write for each host, shard and suspicion. A takeover waits for the part of the round trip that the failure timeout does not cover. With 42 ms to the arbiter, the mean freeze of
`takeover_takes_the_timeout_the_claim_and_one_step` is 137 ms, so its limit rose from 133 to 138 ms.

**A further bug.** With the new schedules, seed 3166 forked the console. A backup that had diverged in a preemption wrote its uncommitted steps after the primary's abort had made the primary's state final.
Now only the final replica writes such steps; the test is `diverged_backup_writes_no_output_after_the_abort_of_its_primary`.
