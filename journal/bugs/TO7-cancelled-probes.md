# TO7: 100 relayed downloads closed their shared connection

**Found by** an independent test of the operator's tools, run by a model. Up to 200 of 400 downloads failed with no fault.

**Cause.** Each waiting request has a health probe, which is cancelled when the answer arrives. `h2` closes a connection with over 20 cancelled streams that the server has not accepted yet.

**Fix.** That limit is now the limit on concurrent streams, which already bounds the same memory.

**Test.** `answers_a_request_that_follows_many_cancelled_ones`.

**Cost.** A connection can hold as many cancelled streams as open ones.
