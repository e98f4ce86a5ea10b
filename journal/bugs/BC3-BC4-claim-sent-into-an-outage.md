# BC3, BC4: a claim for fewer members was sent into an outage of the arbiter

**Found by** an independent test of the core, run by a model.

**Symptom.** Two of four members paused for 0.3 s while etcd was down. For the rest of the outage, the death of the third follower froze the match (BC4). If the primary died too, its claim was stored when etcd returned,
and the match was lost beside two intact replicas (BC3).

**Cause.** A primary without a commit quorum sent its change at once, also to an arbiter that had been silent for seconds. A claim cannot be withdrawn, and commits need both sets until it is answered.

**Fix.** While the arbiter is not answering, the primary prepares the change and reads the record. It sends the claim only after an answer, and once no other request is in flight. If the members return first, it cancels the preparation.

**Cost.** One more round trip to etcd, for a change that waits for the end of an outage.

**Tests.** `a_pause_of_followers_in_an_outage_of_the_arbiter_leaves_no_claim_for_fewer_members`, `the_backup_can_crash_after_a_pause_of_the_other_followers_in_an_outage_of_the_arbiter`.

## The first 500 ms of an outage

A host counts the arbiter as answering for 500 ms after its last answer, so members that went silent in that time still caused such a claim.

**Fix.** A claim for fewer members needs an answer of the arbiter that arrived after the removed members began to owe theirs. Any answer to the host counts, and otherwise the primary reads the record.

| Option | Result |
|---|---|
| **An answer to any request of the host** | Chosen. When a rack fails, the takeovers of other matches supply it |
| A read before every change | It adds a request to each such repair, when etcd is busiest |
| A shorter validity of answers | Every host would have to probe etcd that often, and a window would remain |
| A claim that expires | etcd compares no time, and renews all leases after an election |

**Cost.** One read, if a match of three members loses a follower or one of four loses two, and its host has had no answer since. A takeover needs none.

**What remains cannot be removed.** If the members go silent first, and the outage begins while the claim is on its way, the primary cannot know whether it is stored. Had the outage begun a moment later, the record would name two members
until it ends, so this is the state between a double failure and its repair, which P6 describes. `the_backup_can_crash_after_a_pause_of_the_other_followers_at_the_start_of_an_outage` shows it, and is expected to fail.

**Test.** `pause_of_two_followers_at_the_start_of_an_outage_leaves_no_claim_for_fewer_members`.
