# NS4: a UDP player that joins while the port is closed loses its inputs

**Found by** an independent test of the clients, run by a model. A client that joined during a map change of 2 s had none of its 10 datagrams applied.

**Cause.** A join without an eligible socket closed the session.

**Fix.** From the third machine version such a player is admitted, and its inputs wait with those of the others.

**Test.** `keeps_the_inputs_of_a_player_that_joins_while_the_port_is_closed`. **Cost.** A player of a program that never binds the port again waits, and gets no close.
