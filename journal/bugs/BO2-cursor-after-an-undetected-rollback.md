# BO2: a cursor skips events after a rollback that no agent detects

**Found by** an independent test, run by a model. etcd was restored while all agents were stopped. An earlier cursor was then accepted, and its stream lacked the `lost` events of that restart.

**Cause.** A cursor was a revision. A restored store issues its revisions again, so the new events came before the cursor.

**Fix.** A cursor is always the position of an event, and has the hash of the random key of that event. If the store has that key at that revision, it has the reader's history up to there, and
everything later has a higher revision. Otherwise the cursor has expired. The cursor of an empty log is the start of its segment, which can skip nothing.

**Rejected.** Keeping the revision of the listing in the cursor, with the hash beside it: a rollback to a time between the event and the listing still skips events.

**Cost.** Each poll reads one event again, and `after=now` reads up to two segments.

**Test.** `a_cursor_skips_no_event_after_a_rollback_that_no_agent_detects`.
