# The unacknowledged updates of one match exhausted its agents

An independent test of limits, run by a model, found it. 300 players whose proxy had died took 1.2 GiB in each agent. 3,000 TCP clients that read nothing took
640 MiB, and the next snapshot froze another match for up to 4 s.

**Cause.** Each session had a bound of 8 MiB, and their sum had none.

**Fix.** Beyond 128 MiB for a match, the primary disconnects the players that are furthest behind as too slow. The bound is the same on every replica, since the
leaves are logged. A TCP player should get back-pressure instead, so beyond 32 MiB the virtual kernel reduces default send buffers to 16 KiB, as Linux does under
memory pressure. Disconnection alone was rejected, since it would reset healthy players that download a map together.

**Tests.** `the_backlog_of_a_match_disconnects_the_players_that_are_furthest_behind`, `send_buffers_shrink_while_the_players_together_are_far_behind`.

**Cost.** Many UDP players that lose their connection together are disconnected before their idle timeout. Beyond 32 MiB, a TCP player gets 16 KiB in each round trip. The backlog does not count in the admission of matches to a host.
