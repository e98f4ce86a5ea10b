# The proxy discarded the end of a stream if the client still sent

An independent test of the proxy, run by a model, found it: a client that sent one byte a tick got 107,616 of 1,000,000 bytes.

**Cause.** The proxy closed the local socket once `write` had accepted the last byte. The next input drew a reset, which discards the send queue.

**Fix.** An ended session discards inputs until the client has acknowledged every byte. There is no timeout, unless the client sends and also reads nothing
for 30 s: Linux would have reset it, and it may wait for that error. Waiting for the client's end of file was rejected for the same reason.

Two faults of the same kind are fixed with it. A failed write to the client dropped the inputs that were still in its socket; they are forwarded first. The
death of the proxy closed its sockets in order, so a cut stream looked whole; they have `SO_LINGER` 0 until the stream ends.

**Tests.** `a_client_that_still_sends_gets_the_whole_stream`, `an_ended_session_waits_for_a_stalled_client_unless_that_sends`,
`forwards_the_inputs_that_precede_a_failed_write`.

**Cost.** An ended session with unacknowledged bytes is polled every 100 ms.
