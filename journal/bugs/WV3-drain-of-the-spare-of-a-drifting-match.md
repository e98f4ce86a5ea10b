# WV3: a host with only a spare of a drifting match cannot be drained

**Found by** an independent test of the drift vote, run by a model. On four hosts, with output that drifted in every tick, `host drain` still waited after 30 s.

**Cause.** With second spares, each epoch inherits the spare that no repair has consumed. A spare on a draining host was dropped only once its successor was ready, which no spare of such a match becomes.

**Fix.** While the primary delays the replacement of a backup that has lost a vote on output, it drops the spares on draining hosts. That vote is over, and the repair needs a snapshot anyway.

**Cost.** That repair cannot use the pages on the draining host.

**Test.** `a_drain_removes_the_spare_of_a_drifting_match`.
