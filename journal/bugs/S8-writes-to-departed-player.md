# S8: writes to a departed TCP player succeed for ever

**Found by** an independent test of the clients, run by a model. A server that only writes never freed the slot of a client that had sent one line.

**Cause.** The connection was reset only once the program had read all input.

**Fix.** From the third machine version the first write resets it, as the answer of a closed peer does on Linux. The input stays readable.

**Test.** `the_second_write_to_a_departed_player_fails_and_its_input_stays_readable`. **Cost.** None.
