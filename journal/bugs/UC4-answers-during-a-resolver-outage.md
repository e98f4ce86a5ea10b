# UC4: a gateway uses an outdated answer while its resolver fails

**Found by** an independent test of the gateway, run by a model.

**Symptom.** During an outage of the resolver, a gateway connected to an address that a later answer had withdrawn, and refused one that the latest answer had.

**Cause.** It kept times for single addresses, and took any expired entry for the latest answer. A check stored only the address that it was asked about.

**Fix.** It keeps the whole latest answer for each name, and uses exactly that while the resolver fails.

**Test.** `uses_exactly_the_latest_answer_while_the_resolver_fails`.
