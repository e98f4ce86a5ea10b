# The unacknowledged updates of one match exhausted its agents

An independent test of limits, run by a model, found it. 300 players whose proxy had died took 1.2 GiB in each agent. 3,000 TCP clients that read nothing took
640 MiB, and the next snapshot froze another match for up to 4 s.

**Cause.** Each session had a bound of 8 MiB, and their sum had none.

**Fix.** Beyond 128 MiB for a match, the primary disconnects the players that are furthest behind as too slow. The bound is the same on every replica, since the
leaves are logged. A TCP player should get back-pressure instead, so beyond 32 MiB the virtual kernel reduces default send buffers to 16 KiB, as Linux does under
memory pressure. Disconnection alone was rejected, since it would reset healthy players that download a map together.

**Tests.** `the_backlog_of_a_match_disconnects_the_players_that_are_furthest_behind`, `send_buffers_shrink_while_the_players_together_are_far_behind`.

**Cost.** Many UDP players that lose their connection together are disconnected before their idle timeout. Beyond 32 MiB, a TCP player gets 16 KiB in each round trip.

## The sum over the matches of an agent

That left the agent unbounded. It holds the backlog of each primary, backup and replaying spare, and only a primary may change one.

**Fix.** Every 50 ms each shard publishes the backlogs of its replicas. The soft budget of a host is 1/32 of `memory_capacity`, from 128 to 512 MiB, and the hard budget is
twice that. Beyond the soft one, the host computes the max-min fair share of each budget, so only the largest backlogs are limited. Followers report the two limits in their
acknowledgements, and the primary applies the strictest. It acts only through logged events, so replicas stay equal.

| Backlog of a match | The primary |
|---|---|
| Above the soft limit | Logs `MemoryPressure`, which reduces TCP send buffers, and disconnects players that have received nothing for 2 s |
| Above the hard limit | Disconnects those first, and then the players that are furthest behind |

Three options were rejected. A fixed share for each match would disconnect players in a short outage on an empty host. A single limit would cut a healthy burst whenever stalled
players had filled it. Dropping a follower's backlog would leave a backup that cannot take over.

Peak resident memory of the largest agent in one run each, with 12 matches whose proxy is killed, and a `memory_capacity` of 4 GiB. A further match sent 8 MB a second to 40
healthy TCP players, and lost none of them in any run:

| Stalled players of each match | Before | After |
|---|---|---|
| 40 UDP players, 9.6 MB/s | 1,608 MiB | 384 MiB |
| 80 TCP players with `SO_SNDBUF` of 1 MiB | 1,244 MiB | 453 MiB |
| 40 UDP players, with all backups on one host and the primaries on four others | 1,588 MiB | 356 MiB |

**Tests.** Those of `session/tests/backlog.rs`, `the_primary_enforces_the_backlog_limit_of_every_host`, `send_buffers_shrink_while_a_host_has_memory_pressure`,
`stalled_players_of_several_matches_are_disconnected_beyond_the_budget_of_a_host`.

**Cost.** One byte in each acknowledgement, and a new log event. On a host beyond its soft budget, a TCP client that pauses its reads can be reset. Buffers and the allocator add to the
budget, as the table shows. A match that has exited or is frozen logs no leave, so it keeps its backlog, which no longer grows, until it ends or resumes.
