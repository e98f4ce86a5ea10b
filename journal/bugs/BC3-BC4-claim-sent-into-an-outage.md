# BC3, BC4: a claim for fewer members was sent into an outage of the arbiter

**Found by** an independent test of the core, run by a model.

**Symptom.** Two of four members paused for 0.3 s while etcd was down. For the rest of the outage, the death of the third follower froze the match (BC4). If the primary died too, its claim was stored when etcd returned,
and the match was lost beside two intact replicas (BC3).

**Cause.** A primary without a commit quorum sent its change at once, also to an arbiter that had been silent for seconds. A claim cannot be withdrawn, and commits need both sets until it is answered.

**Fix.** While the arbiter is not answering, the primary prepares the change and reads the record. It sends the claim only after an answer, and once no other request is in flight. If the members return first, it cancels the preparation.

**Cost.** One more round trip to etcd, for a change that waits for the end of an outage.

**What remains.** A host counts the arbiter as answering for 500 ms after its last answer, so members that go silent in the first 500 ms of an outage still cause such a claim.
Reading before every change would only shorten that time to one round trip, and would add a request to each repair after the loss of a rack.
`the_backup_can_crash_after_a_pause_of_the_other_followers_at_the_start_of_an_outage` is expected to fail.

**Tests.** `a_pause_of_followers_in_an_outage_of_the_arbiter_leaves_no_claim_for_fewer_members`, `the_backup_can_crash_after_a_pause_of_the_other_followers_in_an_outage_of_the_arbiter`.
