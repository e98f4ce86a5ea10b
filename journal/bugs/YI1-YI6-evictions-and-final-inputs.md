# YI1 to YI6: evictions of the proxy, and the windows of inputs

**Found by** an independent test of the fixes of WI2 and YC1 to YC5, run by a model. All but YI2 and YI3 were regressions of them.

| Id | Symptom and cause | Fix | Test |
|---|---|---|---|
| YI1 | An eviction cut the upload of a client that had closed in order, since any failed write counted as a reset | `EPIPE` does not count | `an_eviction_never_cuts_the_upload_of_a_closed_client` |
| YI2 | An active half-closed client kept its listener from evicting on another port | After 2.5 s without a leaving session, the listener asks the others | `an_active_half_closed_client_does_not_prevent_an_eviction_on_another_port` |
| YI5 | The one-byte inputs of leaving players filled every record for 5 s | They get a quarter of a record if others wait | `the_inputs_of_a_leaving_player_leave_room_in_a_record_for_others` |
| YI6 | A freeze made an active half-closed client idle | The idle time restarts while the primary is silent | `a_half_closed_client_is_not_idle_during_a_freeze` |

**Cost.** The leaves of many such players take longer.

## YI3: a closed client with a full window kept its session

If the program never read an upload of over 256 KiB, reconnections at the session limit were reset. The rest of the upload can reach the program only through that session, so an eviction would cut it, which is YI1.

**Fix.** At the session limit, the proxy asks the primary to extend the window of a closed client that has made no progress for 2 s. Once the primary has the whole stream, the client is evicted like any idle half-closed one.

**Tests.** `flushed_inputs_pass_the_window_up_to_a_bound_and_across_a_takeover`, `a_stalled_upload_is_flushed_and_kept_until_the_primary_has_it`,
and through the worker, with and without `EPIPE`, `a_closed_client_with_a_full_window_makes_room_for_another`.

**Cost.** One flag in data packets, which released agents and clients ignore. Such a connection holds up to 6 MiB, within the total of the match.

**An upload beyond the socket buffer** hid its FIN from the proxy, which now [looks up the socket](CL5-CL6-eviction-of-a-waiting-client.md) of a local client. The primary also reports each extension at once, where the
flush had waited for pings. The tests are `a_closed_client_whose_upload_exceeds_the_socket_buffer_makes_room_for_another` and `the_primary_reports_an_extension_as_soon_as_it_has_logged_enough_inputs`.

**What remains.** The session stays if the program has not accepted it, the match is at its total, or the upload exceeds 6 MiB. The match has no room for such a stream: the kernel drops departed connections beyond 8 MiB
in an accept queue, and evicts players beyond the total. A flush would thus replace a refusal, which the new client sees, by a cut that nobody sees.
`the_upload_of_an_unaccepted_connection_is_flushed` and `an_upload_is_flushed_at_the_input_limit_of_the_match` are expected to fail.

## YI4: connections that are never read kept all reserved windows

Beyond the primary's total, another connection then got only 4 KiB or one input, so a program that waited for a longer request hung. The primary could not tell it from the others.

**Fix.** From `MachineVersion::Third`, the output `InputAwaited` names a connection that the program has examined and left unread, and the bytes that it lacks. Once the primary holds
those bytes or the end of the stream, which a first version omitted (ZT5), the connection gets one of 64 further reservations. A connection that is never polled takes none, nor does one whose client stalls below `SO_RCVLOWAT`.

**Rejected.** Reporting any input as readable near the total, as Linux does under memory pressure, made WI1 return: with 3,000 requests of 120 KB,
the server read a part of each, and the rest never reached its `SO_RCVLOWAT`. The total stays, since without it such a load aborts the match (WI2) or prevents its repair (YC1).

**Tests.** `a_request_arrives_whole_beside_connections_that_are_never_read`, `the_end_of_a_stream_completes_an_awaited_request`, `reports_the_bytes_that_the_program_awaits_on_a_connection`.

**Cost.** One output, which is verified at once, for each step in which such a connection gets a part of its request. One number for each session in a snapshot.

**Limit.** `FIONREAD` and a non-blocking peek do not say how much the program needs. Beyond the total, 64 connections that it examines in that way and never reads still take these reservations.
Without the bound of 64, 700 such connections held 161 MiB, against at most 133 MiB with it, and each further one adds a window. That was tried and dropped, since it brings back WI2.
`a_request_arrives_whole_beside_connections_that_are_only_peeked_at` is expected to fail.

**Later.** [Half-closed sessions](../half-closed-sessions.md) replaced the eviction of TCP clients, the lookup of their sockets and the timeout of their uploads, and the tests of those.
