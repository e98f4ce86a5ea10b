# NS11: an `SO_REUSEPORT` group gives all players to one socket

**Found by** an independent test of the clients, run by a model. Sixteen players that each joined by TCP and then by UDP all reached one of two UDP sockets.

**Cause.** The index of the session selected the socket, and all ports share those indexes.

**Fix.** From the third machine version each port counts its own joins.

**Test.** `spreads_the_players_of_a_port_whatever_joins_on_another`. **Cost.** None.
