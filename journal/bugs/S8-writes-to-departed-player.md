# S8: writes to a departed TCP player succeed for ever

**Found by** an independent test of the clients, run by a model. A server that only writes never freed the slot of a client that had sent one line.

**Cause.** The connection was reset only once the program had read all input.

**Fix.** From the third machine version the leave resets it; see [WC5](WC5-departure-with-unread-input.md). The input stays readable.

**Test.** `a_write_to_a_departed_player_fails_and_its_input_stays_readable`. **Cost.** None.
