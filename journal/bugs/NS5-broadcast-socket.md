# NS5: a socket on the broadcast address takes the inputs of all players

**Found by** an independent test of the clients, run by a model. A server with a second socket for LAN discovery got no input on its game socket.

**Cause.** Both sockets had the same rank, and the last one bound won.

**Fix.** From the third machine version a broadcast address ranks last. It is not excluded, since players reach a port whichever address is bound.

**Test.** `prefers_any_other_socket_to_one_on_the_broadcast_address`. **Cost.** None.
