# YI4: connections that are only peeked at held all awaited windows

**Found by** an independent test, as the limit of [the first fix](YI1-YI6-evictions-and-final-inputs.md). Beyond the total of unread inputs, 64 connections that the program peeked at and never read took every reservation, and any other long request stalled.

**Fix, in part.** A peek or `FIONREAD` awaits one byte, while `SO_RCVLOWAT` names a length. The last 4 of the 64 reservations are only for the second kind, which the program reads once it is complete. The memory bound is unchanged.

**Still open.** A request that is itself awaited by peeks looks like the 60 that hold the others. Their inputs are logged, so their memory returns only if they are read or discarded.

| Option | Why not |
|---|---|
| Count the bytes that a reservation holds, and not its maximum | It moves the limit to about 250 connections |
| Take a reservation back after a time | Each successor adds a window to the memory, without a bound |
| Disconnect the holders | It discards inputs that the program may still read |

**Tests.** `a_request_of_a_known_length_arrives_whole_beside_connections_that_are_only_peeked_at`. `a_request_of_an_unknown_length_arrives_whole_beside_connections_that_are_only_peeked_at` is expected to fail.
