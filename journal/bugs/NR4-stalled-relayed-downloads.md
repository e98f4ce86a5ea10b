# Three stalled downloads blocked all requests between two agents

An independent test of the fixes for results, run by a model, found it. While three clients did not read a relayed download, the output and files of other matches hung.

**Cause.** The requests between two agents share one HTTP/2 connection, whose window was smaller than three stream windows.

**Fix.** The window of the connection holds 1,024 stream windows, and an agent relays 256 downloads at most.

**Test.** `unread_responses_block_no_other_request_on_their_connection`.

**Cost.** The window of one response is 1 MiB instead of 2 MiB, which halves the top speed of a download over a long path.
