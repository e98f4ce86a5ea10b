# A response that had reached the gateway was truncated

An independent test of outbound connections, run by a model, found it: a program that sent heartbeats read 262,144 of 290,000 bytes, and an end of file.

**Cause.** After a failed write, the gateway forwarded its receive queue only as far as the window had room.

**Fix.** It forwards the whole queue without credit, and then the error. Waiting for credit was rejected: a program that only writes would never learn of the failure.
The gateway also reports a reset that follows the backend's end of file at once, where it waited for the second write.

**Tests.** `forwards_the_receive_queue_beyond_the_window_after_a_failed_write`, `the_last_bytes_of_a_failed_connection_may_exceed_its_window`,
`reports_a_reset_that_follows_the_end_of_the_stream`.

**Cost.** A failed connection can put one receive buffer of the gateway into the memory of its match.
