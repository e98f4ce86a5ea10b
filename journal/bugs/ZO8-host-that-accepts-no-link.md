# ZO8: a host with certificates of another authority blocked drains and starts

**Found by** an independent test of the operator's tools, run by a model.

**Cause.** Heartbeats need no certificate, so the host was `up` and stayed the least loaded. Starts and the rebalancer kept choosing it.

**Fix.** The link pool, which reconnects to each partner every second, counts consecutive failures. After two, the partner is the last resort of placement and no target
of the rebalancer, and the agent logs the error. An agent whose links all fail ignores them. `host list` still shows the host as `up`.

**Tests.** `places_nothing_on_a_host_with_a_certificate_of_another_authority`, and `connectivity.rs` in the membership tests of the core.

**Cost.** After a fault of its links, a host stays a last resort for up to 5 s.
