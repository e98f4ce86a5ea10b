# CL1: a reply after `shutdown(SHUT_RDWR)` cut an upload to a backend

**Found by** a model that read the fix of [YC3](YC3-inputs-after-a-shutdown.md), of which it is a regression. A program uploaded 60 KB, shut down both directions and closed 1 s later.
A backend that answers each 10 KB, and paused for 2 s, got `EPIPE` after 10 KB. Linux does that too, but the gateway promises to discard replies for 30 s.

**Cause.** The virtual kernel answered the reply with `Abort`, after which the gateway resets the connection at 1 s of silence.

**Fix.** It sends the frame that a `close` would send. The program still gets `ECONNRESET`.

**Test.** `a_reply_after_a_shutdown_of_both_directions_does_not_abort_the_upload`.

**Cost.** A backend that ignores the end of file and keeps sending gets its reset after up to 30 s, as after a `close`.
