# ZO1 to ZO6: rollbacks, a restore of shard 0, and two authorities

**Found by** an independent test of the operator's tools, run by a model.

| Id | Symptom | Cause | Fix | Cost and remainder |
|---|---|---|---|---|
| ZO1 | A rollback to 0.1.0 lost playing matches | Its unit kills the running agent 90 s after SIGTERM | `prerm` writes a runtime drop-in with `TimeoutStopSec=infinity` | `/readyz` of 0.1.0 has no gate, so a match can be left with too few hosts for a repair |
| ZO2 | After a restore of shard 0 from before the first `add-shard`, the shard was refused as foreign | That command created the identity of the root | The first agent creates it, and `add-shard` restores the pointers | One key. An older backup without it is still refused: adopting any shard would let one fleet record the matches of another as lost |
| ZO3 | With two certificates in `ca.pem`, agents could not reach each other's API | The client read only the first | It reads all | None |
| ZO5 | An upgrade after a rollback to 0.2.0 truncated output | 0.2.0 appends without checksums, which looked like a power loss | A clean exit removes the checksums of the copies that it syncs | After a crash just before the rollback they remain, and that copy must be filled from another |
| ZO6 | After a rollback to 0.2.0, one unreadable file made all files of a match unavailable | 0.2.0 unpacks its copy with the modes | An agent of an earlier release gets the archive with the permissions of the owner added | Its downloads have those modes |

The rollback steps also omitted that 0.2.0 rejects `second_spares`, and the package lacked the changelog to which they refer.

**Tests.** `a_downgrade_to_the_first_release_keeps_the_stop_timeout_of_the_running_agent`, `a_shard_is_added_again_after_a_restore_of_shard_0_from_before_its_addition`,
`a_client_trusts_each_authority_in_its_ca_certificate`, `bytes_that_release_0_2_0_appends_after_a_clean_exit_are_kept`, `an_agent_of_an_earlier_release_gets_only_files_that_it_can_read_again`.

ZO4 and the rest of ZO5 have [their own entry](ZO4-ZO5-segments-after-a-rollback.md).
