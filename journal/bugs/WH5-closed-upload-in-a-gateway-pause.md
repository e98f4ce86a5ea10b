# WH5: a closed upload was discarded if the program exited during a short pause of the gateway

**Found by** an independent test of request histories, run by a model.

**Symptom.** The gateway's host paused for 2.5 s across the exit, and lost its packets. The backend got 122,496 of 200,000 bytes and a reset.

**Cause.** After a pause of 2 s a gateway holds its writes until the match confirms the session. The match had ended, and its close packets were lost.
No confirmation could follow, so the gateway discarded all data. The same held for a lost match, and for a gateway that paused while it left a match.

**Fix.** If the session ends without a sign that the gateway was replaced, and no unconfirmed pause was long enough for that, closed connections deliver their data.
They also do if the primary has evicted the reason of the end. Making the primary wait for an answer was rejected, since the pause can begin after any answer.

**Test.** `a_closed_connection_outlasts_a_short_pause_in_which_the_session_ends`.

**Cost.** A gateway that was replaced in a partition, and learns of it only from the end of the match, still delivers closed connections after a short pause, as it does without one.
