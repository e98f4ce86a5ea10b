# WC2: connections timed out while the name server was silent

**Found by** an independent test of outbound connections, run by a model.

**Symptom.** From 60 s after an answer, each connection to its address waited up to 10 s, and half of them timed out.

**Cause.** The gateway used its last answer only after `getaddrinfo` had failed, which takes 10 s for each silent name server.

**Fix.** For an address of the last answer, a lookup counts as failed once it has run for 0.5 s. Connections share that deadline.
The lookup continues, so a slow resolver still withdraws an address. Destinations whose last answer has the address are checked first.

**Test.** `a_silent_resolver_delays_only_the_first_connection_and_its_late_answer_applies`.

**Cost.** With a resolver slower than 0.5 s, connections can reach a withdrawn address until its answer arrives.
