# CL2: a takeover during a leave cut the upload of a closed TCP client

**Found by** a model that read the fix of WI2. 1,000 clients of the proxy uploaded 240 KB each and closed, and the primary was killed just before their leaves. 39 uploads were cut.
None of the lost inputs was acknowledged, but a client of the proxy cannot see that.

**Cause.** Inputs beyond a reduced window exist only in the primary and in the client. The successor applied a leave that arrived before the client had resent them. The proxy also gave up after 5 s of leaves, within a longer freeze.

**Fix.** A primary ignores the leave of an unfinished TCP stream whose client has not heard it yet. A client that hears a new epoch delays its leave until the primary has all inputs.
A relay with unacknowledged TCP inputs waits for the close packet until its silence timeout.

**Test.** `a_successor_gets_the_inputs_that_waited_in_the_primary_before_the_leave`.

**Cost.** Such a leave takes up to 200 ms and the retransmission longer, or the idle timeout if the client cannot hear the successor. No packet format changes.
A released client gets only the part in the primary, which gives it until its next leave, at most 200 ms, to resend.
