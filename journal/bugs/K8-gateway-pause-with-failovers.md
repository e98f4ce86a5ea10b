# A gateway that paused for 3.8 s lost its session

Simulator seed 988788 found it, and an independent test, run by a model, showed it with six host deaths within the pause.

**Cause.** A replica learned the address of the gateway only from its packets. A primary that had heard none could not ping it, and counted its silence while
the gateway asked hosts that were dead.

**Fix.** A snapshot carries the address. A longer timeout was rejected, since new connections wait that long for the successor of a dead gateway.

**Test.** `a_primary_that_has_never_heard_the_gateway_pings_it`.

**Cost.** Up to 21 bytes in a snapshot.
