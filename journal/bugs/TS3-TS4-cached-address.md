# The gateway refused a cached address that was still valid

An independent test of the clients, run by a model, found both triggers. The fix for G1 had caused them.

**Cause.** After 60 s the gateway checked an address against one name, although another destination could still have it. It also failed if its resolver did.

**Fix.** It checks every destination with that port. While the resolver fails, it uses an expired answer that no later one has contradicted.

**Tests.** `allows_an_address_that_another_destination_with_its_port_still_has`, `uses_an_expired_answer_while_the_resolver_fails`.

**Cost.** A refusal takes one lookup for each name with that port. In an outage, a connection first waits for the timeout of the resolver.
