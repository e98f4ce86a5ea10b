# UC6: `SO_RCVLOWAT` hid the departure of a TCP player

**Found by** an independent test of the clients and connectors, run by a model. After 3 bytes of an 8-byte header, `poll` reported nothing.

**Cause.** The reset follows the last input, which the threshold kept the program from reading.

**Fix.** The leave resets the connection, which is then readable whatever its threshold; see [WC5](WC5-departure-with-unread-input.md).

**Test.** `a_departure_makes_a_socket_readable_below_its_threshold`.

**Cost.** None.
