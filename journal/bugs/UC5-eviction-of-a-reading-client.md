# UC5: the proxy evicted a half-closed client during its download

**Found by** an independent test of the clients and connectors, run by a model. The client got 385,000 of 1,000,000 bytes and a reset.

**Cause.** A session counted as idle while its bytes were in the send queue of the socket, which holds up to 4 MiB.

**Fix.** It is idle only while that queue is empty.

**Test.** `a_client_with_bytes_in_its_send_queue_is_not_idle`.

**Cost.** One `ioctl` for each half-closed session while a client waits at the limit.
