# Unread inputs prevented spares, and caused a failover loop

**Found by** an independent test of the clients and connectors, run by a model. With 4,000 accepted connections of 250 KB unread each, three crashes froze a match for 4.4, 4.2 and 11.8 s.

**Cause.** The queues had no total, and were in the state that a snapshot encodes in one pause.

**Fix.** That of [WI2](WI1-WI3-window-of-accepted-connections.md), which moves them to store pages. The freezes were then 0.36, 0.15 and 0.23 s.
The length of each input stays in that state, so the part of the bound that follows the memory limit is at most 1 GiB.

**Test.** `departed_players_leave_a_bounded_number_of_bytes_in_accepted_connections`.

**Cost.** That of WI2.
