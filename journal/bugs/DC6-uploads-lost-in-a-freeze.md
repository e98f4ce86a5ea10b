# DC6: the proxy lost closed uploads in a long freeze

**Found by** an independent test. During a freeze of 8 s, three clients each connected, wrote and closed, at a session limit of 1. The program never saw one or two of the uploads.

**Cause.** Two timeouts bound the wait of a client for a closing session, and both ran while that session waited for the match. `CLOSING_TIMEOUT` was suspended only for a joined session, and `MAX_ACCEPT_DELAY` never.
The proxy then started joins without room, they raced after the freeze, and a refusal is final.

**Fix.** One rule for both: time in which the closing session waits for the match does not count. That is a silent or frozen primary, or an unanswered join.

**Rejected.** Repeating a join after `SessionLimit`: the uploads could arrive out of order, and a client that is really beyond the limit would never learn it.

**Cost.** Behind a closed upload, a client at the limit waits as long as that upload does, which is up to 15 minutes.

**Test.** `clients_wait_for_a_closed_upload_through_a_freeze_of_any_length`.
