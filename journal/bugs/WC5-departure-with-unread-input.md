# WC5: `poll` never reported a departed TCP player while one of its bytes was unread

**Found by** an independent test of the clients and connectors, run by a model. A lobby that watched a waiting player with `POLLRDHUP` got no event in 45 s.

**Cause.** The reset waited until the program had read all input. S8 and UC6 had the same cause, and each had got an exception of its own.

**Fix.** From the third machine version the leave resets the connection at once, and its input stays readable, as on Linux.

**Test.** `a_departure_is_reported_although_inputs_are_unread`.

**Cost.** A program that closes at `POLLERR` does not read that input. None of it was acknowledged, and a client that closes waits 5 s for the acknowledgement before it leaves.
