# A backlog of inputs froze a match, and one unread datagram stalled a player

An independent test of joins, run by a model, found the first: after a pause of 20 s, a match stood still for 9 s more, and a new player waited as long.
The second was a documented limit.

**Cause.** A socket held every input, whatever its `SO_RCVBUF`. So a tick that reads until `EAGAIN` lasted until the whole backlog was read. And inputs are
acknowledged as a prefix, so a datagram in a socket that the program no longer read closed the window of its player.

**Fix.** Beyond the receive buffer, datagrams wait in a queue for each player. They enter the socket in turn, one buffer at a time, 1 ms after it has become empty.
A bound in the agent was rejected, since only the virtual kernel knows the sockets and when they are empty. A datagram that the program has passed over moves to the
socket that its player reaches now, before the window closes. Dropping it was rejected, since later inputs could then never be acknowledged.

**Tests.** Those of `behaviour/input_backlog.rs` in the kernel.

**Cost.** A program that reads once in a tick gets one buffer in each, as on Linux. A moved datagram is read late, and out of order. A program that reads none of a
player's sockets still stalls that player, which is back-pressure.
