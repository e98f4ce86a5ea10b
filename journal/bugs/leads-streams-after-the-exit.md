# A slow TCP reader was reset 15 s after the exit, and a cut stream could look complete

Independent tests of the clients and of client histories, run by models, left three leads. A later test found the first again, as UC2.

| Lead | Result |
|---|---|
| Two drains after the exit reset a lagging client | A bug, in which the drains only took the time. A client that read 10 kB/s got 3,604,480 of 3,817,472 bytes and a reset |
| A partitioned TCP player got `MatchEnded` after 414 of 496 updates | No bug. The game counted the updates that it had queued behind a full send buffer, and exited. A server that counts what `write` accepts, with a player that stops after 250 updates, wrote 535,392 bytes, or 411.8 updates, and all arrived |
| An ended proxy session waits for ever for a client that does not read | Intended, since a timeout would discard bytes. 20 such sessions took under 1% of a core for 45 s. Each then delivered its whole stream, or was released when its client closed |

**Cause.** After the exit, a TCP player that read nothing for 15 s was disconnected, although the manual gives it 2 minutes. The proxy takes further updates only when
a third of its socket buffer of 4 MiB is free, so a steady slow reader looked stalled.

The search found another bug. After the exit, the primary answered the query of any session that it had forgotten with `MatchEnded`. A session that had timed out,
and whose reason 1,024 later ends had evicted, took that for the end of a complete stream.

**Fix.** Only the 2 minutes limit a TCP player that answers. A smaller socket buffer in the proxy was rejected: a stream that fits it now needs no time at all.
The query of an unknown session always gets `UnknownSession`.

**Tests.** `a_tcp_player_that_pauses_its_reads_after_the_exit_gets_its_whole_stream`, `a_cut_session_whose_reason_is_evicted_is_not_told_that_the_match_has_ended`.

**Cost.** A TCP client that never reads delays the recorded end by 2 minutes instead of 15 s. An exited match gets no new spare, so a drain can wait as long.
`match stop` still ends it after its timeout.
