# A healthy TCP player lost ticks while others were far behind

An independent test of the clients, run by a model, found it: 12 of 30 updates a second. The fix for H4 had caused it.

**Cause.** A socket with a buffer of 16 KiB is not writable at two thirds of that, but only the acknowledgement of 16 KiB was logged at once.

**Fix.** That threshold is 8 KiB. Keeping the socket writable until it is full was rejected, since it causes short writes.

**Test.** `an_acknowledgement_that_frees_a_reduced_send_buffer_is_logged_at_once`.

**Cost.** Up to twice as many steps for the acknowledgements of a TCP player or a gateway. It was not measured.
