# WI1, WI3: the reduced input window applied to accepted connections

**Found by** an independent test of the input bounds, run by a model. Both were regressions of the fix of [WC4](WC4-inputs-of-unaccepted-connections.md), from 16 MiB of unread inputs.

- **WI1.** A server that waits for a whole request, with `SO_RCVLOWAT`, `MSG_PEEK` or `FIONREAD`, answered none of 200 clients.
- **WI3.** A server that greets 400 closed clients and reads 10 s later got only 16 KiB of 120 uploads. The rest was still in the primary when the proxy left.

**Cause.** The primary could not observe `accept`, and took a connection from which nothing was consumed for an unaccepted one. From 64 MiB it reduced every window.

**Fix.** From `MachineVersion::Third`, the virtual kernel reports the `accept` of a player as the output `Accepted`, which is part of the replicated session state.
An accepted connection has the full window at any total, as it has a receive buffer of its own on Linux.

**Tests.** `accepted_connections_get_the_full_window_although_the_program_reads_nothing`, `reports_the_accept_of_a_player_from_the_third_version`.

**Cost.** One output for each `accept`, and one byte for each session in a snapshot. Accepted connections are bounded only individually, at 256 KiB, as before the fix of WC4.
A match of an earlier machine version cannot report `accept`, since its outputs must replay. There, a connection gets the full window with its first consumed input.

## WI2 (open): unread inputs in accepted connections can exceed the memory limit

A server that accepts connections and neither reads nor closes them keeps their inputs in the match process, also after the players have left.
With a limit of 128 MiB, waves of 75 uploads of 200 KB aborted such a match after 90 s. This fault is older than the fix of WC4.

Two fixes were considered, and neither was implemented. Counting those inputs in the total does not help, since reducing the window of accepted connections causes WI1.
Discarding the inputs of departed players beyond a fixed total causes WI3 at that total, also in matches that have enough memory. A bound must follow from the memory limit of the match.

The test `departed_players_leave_a_bounded_number_of_bytes_in_accepted_connections` is marked `should_panic`.
