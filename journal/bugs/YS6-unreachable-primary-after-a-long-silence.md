# YS6: a primary that players could not hear stayed once their silence exceeded 15 s

**Found by** an independent test of the fix of [WV5](WV5-backoff-outlasts-the-reports.md), run by a model. Players received nothing from any host for 10 or 16 s, and afterwards nothing from the primary. They waited for good.

**Cause.** A backup cannot tell players that hear only it from players that hear nobody, so it ignored both after 15 s. Soon afterwards the primary also ends their UDP sessions as too slow, which they could not learn, and the backup ignored ended sessions.

**Fix.** From 10 s of silence a client sends locate requests to both members. While only the agent of the backup answers, it reports at most 15 s, so its reports count at any time. The backup of an empty match also counts such reports of a session that has timed out. Its client then gets the close packet from the new primary. A client that hears nobody, or both agents, stops counting, as does one of 0.2.0, but counts again for 12 s after 1, 2, 4 and 8 minutes of silence.

**Rejected.** A challenge from the backup would serve released clients too, but only the holder of the lease may use the nonces of an epoch. A longer report window only moves the limit.

**Limits.**

- After 15 s, clients of 0.2.0 and players that hear neither member wait for the next of those times. Counting every longer silence was tried. It serves them at once,
  but players that stay deaf then report without end, which four tests forbid: their packets are the same. `released_clients_that_hear_only_the_backup_report_the_primary_after_a_silence_of_20_s` is expected to fail.
- A UDP player that has read none of its updates for 15 checks loses its session, as `a_player_that_sends_but_does_not_receive_is_disconnected` requires. It must join again.

**Cost.** Two more locate requests every 2 s from each client in a long silence, and five pings a second while only the backup answers. A former player can cause takeovers of an empty match, as its only player can. Players that stay deaf cause takeovers at those four times too. No packet format changes.

**Tests.** `players_that_hear_neither_member_report_the_primary_at_doubling_intervals`, `players_that_hear_only_the_backup_report_*` and `a_long_silence_counts_only_while_the_backup_alone_answers_locate_requests`. The simulator cannot run such an outage, since its checker allows no disconnection of a player that reads.
