# DR3: `accept-records` compared the wall clocks of hosts

**Found by** an independent test of restores, run by a model.

**Symptom.** With clocks 12 to 30 s apart, plain `accept-records` continued a replaced member, and 150 ticks were rolled back. With 6 s, a host that had been cut off was marked `(connected)`.

**Cause.** Reports had the wall times of the first and last answers of the lost content, and tombstones those of removals. A restart that seemed to precede the last answer of the stale member counted as a witness.

**Fix.** A report has revisions, and durations on `CLOCK_BOOTTIME`. Another agent is a witness in two cases:

1. Its first revision in the same content is at most the last one of the member, and the store has lost one of its writes.
2. Its contact has lasted longer than the member went without one. The next content began after that contact, and before the member learned of it.

A removal is ordered by the revision of shard 0 that the member had seen. A member is `(cut off)` if another host has had answers for 2 s after a write that the member has not seen.

**Rejected.**

- Revisions alone: an agent that starts on the rolled-back store, before anybody detects the loss, has a low first revision. Only a lost write shows that it ran in the lost history.
- Durations alone: after an outage that is longer than the agents had run before it, every match would be uncertain.
- Ages relative to the write of each report: a host that was cut off reports at any later time, and the arbiter has no clock.

**Cost.** One more request of each agent when it learns of a loss. A host that has lost no write and has run for less than the outage is no witness any more.

**Tests.** `the_order_of_two_contacts_does_not_depend_on_their_clocks`, `only_its_duration_dates_a_contact_whose_revisions_may_be_of_another_history`, `an_agent_that_has_started_on_the_rolled_back_store_is_no_witness_despite_its_low_revision`.
