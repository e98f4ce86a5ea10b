# The end of a match cut streams and reported them as complete

Found by independent tests of the clients and of client histories, run by a model, and the project's own journal.
A slow TCP client got a clean end of file after part of its bytes. A result that was posted in a gateway pause of 3.6 s was lost. With recurring failovers, an exited match never ended.

**Cause.** The primary recorded the end 3 s after the exit or the latest failover, whatever its sessions lacked. The client reported an end from a locate reply as `MatchEnded`.

**Fix.** The primary delivers for up to 2 minutes while a player answers or a gateway has a session, and for 6 s of silence. Both members count that time only while they are protected,
and a snapshot carries it. A connected client that gets no close packet reports `MatchEndedIncomplete`, on which the proxy and the gateway reset. The last close packets are repeated three times, so that a
lost one rarely causes that. A flag in the record was rejected: it cannot speak for a session that ended earlier. Waiting the usual 30 s for a silent player would delay nearly every end.

**Tests.** `end_waits_for_players_in_a_short_outage`, `freeze_does_not_use_up_the_time_for_the_last_updates`, `failovers_do_not_restart_the_wait_for_silent_players`,
`end_waits_for_a_gateway_that_pauses_at_the_exit` and `an_end_that_only_another_agent_reports_does_not_pass_for_a_complete_stream`.

**Cost.** The end is recorded 0.1 s later if the match has players, 6 s after the exit if one is silent, and up to 2 minutes after it for a slow reader. Clients and proxies of earlier releases
get the longer delivery, but still take an end from a locate reply for a complete one.
