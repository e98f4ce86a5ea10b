# UC3: a large backlog in an abandoned socket stalled its player for ever

**Found by** an independent test of the clients and connectors, run by a model. After 3 s of loading, a server got no input on its new connected socket.

**Cause.** Unread datagrams moved only once the program had read 64 KiB of later ones. A backlog of over 192 KiB left no room for those in the window.

**Fix.** A `bind`, `connect` or `close` on a port moves the datagrams of each player that has 128 KiB or 2,048 of them unread. Only those calls strand datagrams, and a
smaller backlog leaves room for the earlier rule. Moving all at once was rejected, since Linux leaves them where they are.

**Test.** `a_backlog_that_closes_the_window_of_its_player_moves_to_a_new_socket`.

**Cost.** Those calls count the unread datagrams of the port.
