# CN3 to CN8: connections that the proxy ended or refused without proof

**Found by** an independent test of the connectors, run by a model. The scripts are in `cases/connectors/`.

| Id | Symptom and cause | Fix | Test |
|---|---|---|---|
| CN3 | A slow reader with a heartbeat was reset 30 s after the program's close. A receiver reopens its window only after it has freed 64 KiB or more, so the send queue did not move | The 30 s apply only after 1 MiB of discarded input. Any other client that sends gets 15 minutes | `a_send_queue_that_hides_slow_reads_outlasts_heartbeats_but_no_bulk_upload` |
| CN4 | A client that exited in a blocked write kept its session for 6 minutes. The read-ahead was used up while it still sent, so no later one reached the FIN | A search for a waiting client reads 11 MiB beyond what the session holds, also during the read-ahead of a stall | `a_client_that_exits_in_a_blocked_write_makes_room` |
| CN5 | The new UDP socket of a game took the free session, and its TCP socket was reset after 0.1 s, before the old UDP client counted as silent | A TCP client waits 3 s while its player id has a UDP session | `a_tcp_client_waits_until_a_udp_client_can_count_as_silent` |
| CN7 | A whole upload ended in `ECONNRESET`. `shutdown` fails with `ENOTCONN` after a reset, which hid the `EPIPE` that proves a FIN | The proxy takes the error of the socket, and remembers a FIN that an event has shown before any error | `a_failed_shutdown_does_not_hide_the_fin_of_a_whole_upload` |
| CN8 | The upload of a client that connected and closed in a freeze was discarded at the join timeout | A relayed upload waits as long as a joined session, if it is finished or the route of its match is known | `the_join_of_a_relayed_upload_outlasts_a_freeze` |

**Rejected.** CN3: never to reset a client would leave one that only writes without an error for ever, and nothing on the sender's side shows reads behind a closed window.
CN8: a long timeout for every join would turn a wrong address into a hang of 15 minutes, for clients that can still learn of a reset.

**Cost.** CN3: a reader below about 100 bytes a second is still reset, and so is one that sends 1 MiB while its window is closed. CN4: a session can hold 33 MiB instead of 11, for 16 sessions of a player id.
A client that stays blocked through three searches and then exits still waits for keepalive. CN5: a refusal at the limit takes 3 s instead of 0.1 s for a player with a UDP session.

## CN6: uploads on a slow uplink

400 clients upload 1 MB each over 5 Mbit/s. The overload is not fixed; only its joins no longer time out.

| Build | Clients that were reset |
|---|---|
| Before | 39 |
| Each locate reply restarts the join timeout | 9, 8 |
| The same, and a stream that loses over two thirds of a full window halves it down to one packet | 10, 20, 5, 17 |
| Shipped: an upload with a known route waits 15 minutes for its join | 7, 1. The log of the second run shows a gap in the inputs that lasted 15 s |

The smaller window was dropped. With it each joined session still probes once a second and pings three hosts five times a second, and each other one sends 6 KB of joins and locate requests a second.
By that count the packets outside any window exceed the link. A fix needs one pacer for all packets of a proxy.
