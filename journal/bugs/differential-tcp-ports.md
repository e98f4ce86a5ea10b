# The comparison of TCP with Linux failed now and then

**Found by** 3 failures in about 520 runs of `matches_linux_on_tcp`.

**Cause.** Listeners took random ephemeral ports from Linux. Two on different addresses could get the same one, or a client that of its listener, so a connection reached another socket than in the virtual kernel.

**Fix.** Each listener gets a port of its own below the ephemeral range. The operations and assertions are the same. With a ninth of the ephemeral ports, 3 of 160 runs failed before, and none after.
