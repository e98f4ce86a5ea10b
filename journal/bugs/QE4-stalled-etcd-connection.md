# QE4: an agent kept an etcd connection whose responses were stalled

**Found by** an independent test of earlier fixes, run by a model. After a path had dropped only etcd's long packets for 16 s, a failover took 11 to 13 s more. With three etcd members it did not.

**Cause.** A connection is replaced only if TCP acknowledgements stop. Those pass, so the agent waits for etcd's retransmission backoff.

**Tried.** HTTP/2 pings each second, with a timeout of 2 s, make the test pass. They were rejected, since the etcd process answers them and not its kernel. All agents would reconnect to an
overloaded member, and such handshakes have kept a cluster from recovering; see [the arbiter client](../arbiter-client.md). That overload was not measured again with pings.

**Fix.** The client replaces a connection whose socket holds data that cannot be read at two checks 1 s apart. `SO_MEMINFO` counts out-of-order segments, and a slow member causes none.
The next response of any length reveals the gap, and each agent asks at least every 300 ms.

**Test.** `replaces_a_connection_whose_responses_wait_for_a_lost_segment`.
