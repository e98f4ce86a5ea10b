# Uploads blocked a newer outbound connection

An independent test of outbound connections, run by a model, found it: beside eight uploads, an exchange of 4 bytes took 11.5 s.

**Cause.** The kernel woke writers in the order of their connections, and each could fill the window of the session.

**Fix.** The connection that wrote longest ago is woken first, and each may have 4 KiB outstanding beyond the window. The order alone was rejected, since a `poll`
loop serves its descriptors in its own order.

**Tests.** `the_stream_that_wrote_longest_ago_gets_the_window_first`, `writes_stop_at_the_window_of_the_connection_and_of_the_session`.

**Cost.** The backlog of a gateway's session can reach 900 KiB.
