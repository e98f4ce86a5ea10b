# OP1, OP2, AL2: a recovery ended after 10 s, complete or not

Also OP7, OP10, RE9, RE11, LI1, LI3, CR1, CR7 and OB1.

**Found by** independent tests of restores, run by models, and by a code review.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| OP1, LI3, CR7, AL2 | Listings omitted matches, and a repeated start created a second one | Refusals ended 10 s after a wall time | They end on [a marker](../arbiter-recovery.md#the-end-of-a-recovery) |
| OP2, RE9 | The same while another shard was down | The first failed shard ended the scan | Each shard has its own scan, and the marker of shard 0 waits for all |
| LI1 | etcd grew by 6 GiB in 8 s | Each agent read all records, without a limit or a backoff | One client scans, in pages of 500, and another continues at its page |
| OP10 | The first listing had half of the matches | A listing that met the loss deleted the pointers without a record, and failed. Its retry, at another agent, then had no reason to ask that shard. This is reasoned from the code | Pointers stay while their shard recovers |
| RE11, OB1 | `match stop` answered for an earlier match of the name, and `match logs` for a stale record | Only a missing record was qualified | An ended or unverified record needs a complete shard too |
| OP7 | Unlisted records failed later starts | The scan kept a record that a later match hid | It deletes that |
| CR1 | One stale read would declare a data loss | A failed guard was not tested again | The guard, or the read of a record, is repeated in a write |

**Cost.** While two hosts have not reported, listings, starts and `/readyz` fail until an operator acts. A recovery still takes at least 10 s.

**Tests.** Those in `crates/understudy-arbiter/tests/arbiter/recovery.rs`, `the_name_of_a_match_on_absent_hosts_stays_taken_until_an_operator_declares_them_dead`,
`after_a_rollback_a_name_means_its_latest_match_and_expired_matches_expire_again`, and the model `recovery`. No test makes etcd answer a guard with stale data.
