# An accepted connection took only 4,096 segments

**Found by** an independent test of the clients and connectors, run by a model. A server that waits with `FIONREAD` for a request of 5,000 writes of 10 bytes never got it.

**Cause.** The limit on the number of unconsumed inputs applied to streams too, and the proxy makes one input of each read.

**Fix.** An accepted connection has only its window of bytes. The totals of a match count 70 bytes for each input, so they still bound its memory.

**Test.** `an_accepted_connection_takes_any_number_of_short_segments`.

**Cost.** A reserved window can use 1 MiB. Each input still takes 2 bytes of the window, so writes of one byte fill it at 87 KB.
