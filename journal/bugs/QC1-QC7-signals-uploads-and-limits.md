# QC1 to QC7: fatal signals, closed uploads, Unix datagrams and limits

**Found by** an independent test of the clients and connectors, run by a model. The fixes of QC1, QC4 and QC6 apply from `MachineVersion::Third`.

| Id | Symptom and cause | Fix | Test |
|---|---|---|---|
| QC1 | A thread ran on after it had sent `SIGKILL` to its process, and saved a wrong balance. The signal acted only when its receiver ran | A syscall that sends an unblocked signal with a fatal action ends the process | `sigkill_to_the_process_stops_its_sender` and the next two |
| QC2 | A UDP session with an expired token was evicted for a client that could not join | Such a session is no candidate | `evicts_no_udp_client_whose_token_has_expired` |
| QC3 | The proxy discarded the end of a closed client's upload 30 s after `EPIPE`, also in a freeze | It flushes the upload as for [YI3](YI1-YI6-evictions-and-final-inputs.md). The timeout omits freezes, and ends a complete stream only at a further write of the program | `the_upload_of_a_closed_client_outlasts_a_freeze_and_a_busy_program` |
| QC4 | A sender that polled a connected Unix datagram socket got no event when its unconnected receiver had room or was closed | Both notify every socket that is connected to it | `a_full_unix_datagram_socket_notifies_its_connected_senders_at_a_read_or_a_close` |
| QC5 | The prefixes of short frames took the backlog of a gateway beyond 1 MiB, so a slow path reset all backend connections | A gateway is too slow only if it reads nothing | `keeps_a_gateway_that_reads_although_its_backlog_exceeds_1_mib` |
| QC6 | Timers ended at 1,024, and Unix messages at 65,507 bytes | The limits are `RLIMIT_SIGPENDING`, which is 4,096, and the send buffer, as on Linux | `many_timers`, `a_unix_message_may_fill_the_send_buffer` |
| QC7 | A proxy never evicted a silent client from a full match that had a session of another proxy | A refusal with `MatchFull` evicts one | `a_join_that_a_full_match_refuses_evicts_a_silent_udp_client` |

**Cost.** QC2: a proxy whose wall clock is beyond the expiry of a valid token evicts no UDP client. QC3: a closed client can leave 6 MiB in the match below the session limit too.
If the match cannot take its upload, it keeps its session until the program reads, writes or closes. QC4: a read from a full, unconnected Unix socket scans the open files.
QC5: a snapshot can hold about 1.5 MiB for a gateway, and a slow gateway is not replaced. QC7: the new player joins at its next attempt, after 1 s.

**What remains of QC3.** The match cannot take an upload beyond 6 MiB, at its input limit, or on a primary of 0.2.0. A write after 30 s without a read then still cuts it.
Without that timeout, a program that only writes would never get an error (`a_program_that_only_writes_learns_of_a_close_behind_an_unflushed_upload`): the protocol reports a failed direction only by the leave.
`an_upload_that_the_primary_cannot_take_outlasts_a_late_write` is expected to fail.

**Later.** [Half-closed sessions](../half-closed-sessions.md) replaced the eviction of TCP clients, the lookup of their sockets and the timeout of their uploads, and the tests of those.
