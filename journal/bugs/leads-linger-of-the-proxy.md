# The proxy left a match while the inputs of a client were still in transit

**Found by** a check of the fix of [WI2](WI1-WI3-window-of-accepted-connections.md), run by a model. Of 2,500 uploads of 240 KB that the proxy had taken from clients
that then closed, the program got 1,250 whole. The others ended in a reset.

**Cause.** After the local connection had failed or was evicted, the session left after a fixed 5 s, also if a slow or busy link was still carrying its inputs.

**Fix.** In relay mode, the 5 s restart whenever the primary has received more. The deadline of a stopping proxy, and `close` of the library, stay fixed.

**Test.** `a_closing_relay_waits_while_its_inputs_are_arriving`.

**Cost.** Such a session counts against the session limit until 5 s after its last input has arrived.

## The other leads on streams

| Lead | Result |
|---|---|
| The proxy keeps only the last of several tokens | Fixed with [S9](S9-session-limit-in-the-proxy.md) |
| A failed write to a client drops its unread inputs | Fixed with [S3](S3-proxy-discards-tail.md) |
| The answers of a gateway's resolver never expire | Fixed with [G1](G1-connection-reaches-another-backend.md); `allows_the_addresses_of_every_answer_until_it_expires` |
