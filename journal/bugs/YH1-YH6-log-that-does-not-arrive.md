# YH1 and YH6: a match waits for a log that arrives slowly or never

**Found by** an independent test of replication, run by a model. A failover sent 12 to 15 s of log over a slow link, which took 4 to 27 s (YH1).
A primary whose link dropped long packets froze its match for as long as that lasted (YH6).

| Id | Cause | Fix | Test |
|---|---|---|---|
| YH1 | The backlog of a spare counted only CPU time | A catch-up measures its rate for 250 ms. A slow one gets a snapshot beside it. If it needs over 1.5 s and lacks more bytes than the match has, a snapshot replaces it | `failover_sends_a_snapshot_that_is_smaller_than_the_missing_log` |
| YH6 | Only the primary judged the log stream, and always against the follower | A backup takes over after 1.2 s with a gap and no progress. A primary leaves that time to the second backup that receives nothing | `primary_whose_log_reaches_no_follower_is_replaced` |

**Open.** The log stream has no congestion control. A match that is larger than its backlog, and has no further host, still waits for the log at the rate of the link.

**Cost.** Such a failover reads the size of the process, and sends the changed pages.
