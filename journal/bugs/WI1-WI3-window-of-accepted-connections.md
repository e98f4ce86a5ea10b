# WI1, WI3: the reduced input window applied to accepted connections

**Found by** an independent test of the input bounds, run by a model. Both were regressions of the fix of [WC4](WC4-inputs-of-unaccepted-connections.md), from 16 MiB of unread inputs.

- **WI1.** A server that waits for a whole request, with `SO_RCVLOWAT`, `MSG_PEEK` or `FIONREAD`, answered none of 200 clients.
- **WI3.** A server that greets 400 closed clients and reads 10 s later got only 16 KiB of 120 uploads. The rest was still in the primary when the proxy left.

**Cause.** The primary could not observe `accept`, and took a connection from which nothing was consumed for an unaccepted one. From 64 MiB it reduced every window.

**Fix.** From `MachineVersion::Third`, the virtual kernel reports the `accept` of a player as the output `Accepted`, which is part of the replicated session state.
An accepted connection has the full window at any total, as it has a receive buffer of its own on Linux.

**Tests.** `accepted_connections_get_the_full_window_although_the_program_reads_nothing`, `reports_the_accept_of_a_player_from_the_third_version`.

**Cost.** One output for each `accept`, and one byte for each session in a snapshot.
A match of an earlier machine version cannot report `accept`, since its outputs must replay. There, a connection gets the full window with its first consumed input.

## WI2: unread inputs aborted the match

**Symptom.** A server that accepts connections and neither reads nor closes them kept their inputs in the match process, also after the players had left.
With a limit of 128 MiB, waves of 75 uploads of 200 KB aborted it. So did present players, unread datagrams, and the 64 KiB that each connection kept after a read upload.

**Cause.** The queues had no common bound, and the check of resident memory took them for the program's.

**Fix.**

- The virtual kernel measures the queues of players and backends, and the runtime exempts their peak from the limit. From 16 MiB, the backlog of a connection is in store
  pages, so a snapshot neither copies it in the process nor sends it in the pause. A connection keeps 2 KiB of capacity.
- The primary reduces the window of accepted connections from 96 MiB plus an eighth of the limit. 64 at a time keep the full one, so WI1 does not return. It logs what it
  holds before a leave, so WI3 does not.
- Above 320 MiB plus an eighth of the limit, the kernel discards the queues of departed players, and as a last resort disconnects present ones. Every read of a discarded stream fails.
  The bound fits the excess at which the supervisor kills a process.

A first version sent nothing to a player whose leave waited for its inputs. With 1,300 of them, they reported the primary as unreachable, and the takeover lost those inputs.

These runs are from a cluster of four hosts and the proxy, with a limit of 128 MiB. A kill of the primary froze the match for about 1 s, its failure timeout.

| Load | 7bd72fa | With the fix |
|---|---|---|
| WI1: 200 requests of 120 KB, with `SO_RCVLOWAT` | All answered | All answered; 3,000 too, with a kill |
| WI3: 400 uploads of 240 KB by closed clients | All whole | All whole; 1,300 too |
| WI2: 40 waves of 75 | Aborted | 1,648 whole, 1,352 reset, none with a false end of file |
| 2,000 unread uploads of present players | Aborted | 4,000 whole, in a program of 120 MiB, with a kill |
| 3,000 uploads that are read, in a program of 110 MiB | Aborted | All answered |
| 400 UDP players with 240 KB unread, in a program of 120 MiB | Aborted | Protected again after a kill |

**Tests.** `departed_players_leave_a_bounded_number_of_bytes_in_accepted_connections`, those of `behaviour/input_memory.rs`, `a_connection_keeps_little_memory_after_an_upload_is_read`,
`unread_inputs_do_not_count_against_the_memory_limit`, `accepted_connections_are_bounded_and_each_gets_its_whole_request_in_turn`, `inputs_that_wait_in_the_primary_are_logged_before_the_leave`.

**Cost.** A match process, and the buffer of a snapshot, can exceed the limit by the bound. After such a peak, lazily committed pages of the program can use that room too.
An input above 2 KiB allocates. Above the primary's total, a program that never reads 64 connections and waits for a whole request on another waits until they leave.
A match of an earlier machine version keeps its runtime, and gets only the part in the primary.
