# The proxy did not forward the bytes that followed an urgent byte

**Found by** an independent test of the clients and connectors, run by a model. A command with one byte of `MSG_OOB`, as in the `ABOR` of FTP, got no answer.

**Cause.** The proxy took a short read for an empty socket, but Linux ends a read at the urgent mark, and its events are edge-triggered.

**Fix.** It reads until `EAGAIN`, as the gateway does.

**Test.** `forwards_the_bytes_that_follow_an_urgent_byte`.

**Cost.** One more `read` for each event of a TCP client.
