# X4: a copy of an idle match loses the idle time

**Found by** an independent test of replication, run by a model. After two migrations of a waiting match, a timer of 30 s fired after 50 s.

**Cause.** A follower mapped the clock sample of its latest record to the arrival of that record or of its snapshot. An idle match appends no later record that would correct it.

**Fix.** Every append, the keepalives included, carries the time that the match has reached on the leader, and a follower sets its clock forward to it. That value never passes the next timer; for a distant timer see [UH5](UH5-clocks-run-in-a-freeze.md).
An age in the snapshot was rejected: it omits the time of the transfer, and does not help a spare that gets its last record late. The clock maps any guest time to a host time, since a match can have been idle for longer than its new host has run.

**Test.** `copy_of_an_idle_match_keeps_its_clock`, `adopts_an_idle_time_that_exceeds_the_uptime_of_the_host`.

**Cost.** About 7 bytes in each append. A log fragment has at most 1,056 bytes instead of 1,072.
