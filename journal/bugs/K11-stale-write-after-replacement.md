# A gateway that resumed after its replacement wrote an old request

The project's manual named it, and an independent test, run by a model, showed it: `SET score 4` overwrote the acknowledged `SET score 8`.

**Cause.** The gateway relayed the frames in its receive buffer, however long it had been paused.

**Fix.** Each write checks a deadline, which the session renews for 2 s. After a longer pause the session sends an input, and renews the deadline only once that is
acknowledged, or the primary reports the exit. A session that the match has ended resets all its connections at once. A lease that needs constant contact was
rejected, since a freeze of the match would then stop the delivery of committed bytes.

**Test.** `holds_writes_after_the_deadline_and_discards_them_if_it_is_not_renewed`.

**Cost.** One commit after each pause of 2 s. Bytes that a socket had accepted before the pause can still arrive late, as on any network.
