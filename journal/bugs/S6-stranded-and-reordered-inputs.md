# S6: inputs are skipped after `connect`, and reordered when a socket is replaced

**Found by** an independent test of the clients, run by a model. A third of one player's inputs never arrived, and another program read 10, 17 to 22, 11 to 16.

**Cause.** Datagrams that no socket could take were routed again only at `bind` and `listen`. Those of a closed socket were appended behind later ones.

**Fix.** From the third machine version `connect` routes them again too, and every such routing sorts the inputs of each player within the positions that they hold in a socket.

**Tests.** `delivers_the_inputs_that_waited_while_the_socket_was_connected_elsewhere`, `puts_the_inputs_of_a_closed_socket_before_later_ones_of_the_same_player`.
`acknowledges_only_a_read_prefix_of_datagrams_that_two_sockets_hold` asserted the wrong order. It keeps that for the second machine, and checks the right one for the third. **Cost.** None.
