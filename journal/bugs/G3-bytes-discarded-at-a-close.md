# The gateway discarded written bytes at a close

An independent test of outbound connections, run by a model, found four triggers: unread input at the exit, a backend that stalled for 30 s, a freeze of 30 s,
and a backend that replied while it read. A burst of short connections was also refused at a hidden limit.

**Cause.** The gateway closed a socket by timers, whatever its send queue held. Its writer waited until it could send a credit to a frozen match. Each closed
connection held a task of its match for 1 s.

**Fix.** Every close waits until the backend has acknowledged all bytes, with no timeout until the session ends, and for 5 minutes after that. The connection then frees
its task, and discards replies for up to 30 s after its last write. Credits are sent beside the writer. A frame that tells `SO_LINGER` 0 from unread input was
rejected, since a released gateway would end the session at it.

**Tests.** `a_stalled_backend_gets_all_bytes_of_a_closed_or_aborted_connection`, `a_stalled_backend_is_reset_some_time_after_the_session`,
`a_backend_may_reply_to_the_last_bytes_after_the_session`, `a_closed_connection_that_has_delivered_its_data_holds_no_task`.

**Cost.** The reset of an aborted connection follows its last byte by 1 s. Closed connections to a stalled backend keep their buffers; a match has at most 2,048.
