# The comparison of TCP with Linux failed now and then

**Found by** 3 failures in about 520 runs of `matches_linux_on_tcp`.

**Cause.** Listeners took random ephemeral ports from Linux. Two on different addresses could get the same one, or a client that of its listener, so a connection reached another socket than in the virtual kernel.

**Fix.** Before each operation the test limits the ephemeral range of its network namespace to one unused port, and it enters a new namespace when the ports are exhausted. Listeners still bind port 0, and no sequence is repeated.

**Rejected.**

- Giving each listener a port of its own below the ephemeral range. No listener bound port 0 then, and all ports from 8,000 up compared equal, as a second reader, a model, pointed out.
- Repeating a sequence whose open sockets showed a collision. With only 800 ports, 2 runs still failed: Linux left a connection pending that the virtual kernel refused. The presumed cause is a socket of an earlier sequence in `TIME_WAIT` with the same two ports.
