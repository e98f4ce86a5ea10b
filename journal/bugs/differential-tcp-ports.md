# The comparison of TCP with Linux failed now and then

**Found by** 3 failures in about 520 runs of `matches_linux_on_tcp`.

**Cause.** Listeners took random ephemeral ports from Linux. Two on different addresses could get the same one, or a client that of its listener, so a connection reached another socket than in the virtual kernel.

**Fix.** After each operation the test examines the sockets of Linux for such a collision, whatever the results, and then repeats the sequence with the same seed. A difference without a collision fails at once.

**Rejected.** Giving each listener a port of its own below the ephemeral range also removed the failures. But no listener bound port 0 then, and all ports from 8,000 up compared equal, as a second reader, a model, pointed out.

**Result.** With a ninth of the ephemeral ports, none of 30 or more runs failed. With only 800 ports, 2 runs failed in another way: Linux left a connection pending that the virtual kernel refused. The presumed cause is a socket of an earlier sequence in `TIME_WAIT` with the same two ports.
