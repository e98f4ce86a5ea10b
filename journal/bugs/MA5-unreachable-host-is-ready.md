# MA5: `/readyz` succeeded on a host that no agent could reach

**Found by** an independent test of the manual, run by a model.

**Symptom.** A host restarted behind a firewall that dropped its peer port, for UDP or for TCP. It was ready, so a rolling restart went on.

**Cause.** Readiness checked the arbiter and the host, and no peer.

**Fix.** While a partner has a liveness record, an agent is ready only once it has accepted a link and heartbeats pass both ways. After that, 30 s without heartbeats end it, which outlasts the liveness records of dead partners.
The gauge `reachable` and an alert report the same. The check follows that of the upgrade gate.

**A first fix was reverted.** It needed only the link, and its case failed. I infer that a partner had connected within the failure timeout, for which a new host counts as alive.
And for a second after each start, its refusal hid that of the upgrade gate.

Reporting a `fault` was rejected. A host cannot tell its own isolation from the death of its partners, and an unusable host gets no copy when they return.

**Cost.** A restarted agent is ready up to about 1 s later, and up to 10 s later if all its partners have just died.

**What remains.** A port that is closed for TCP alone after the first link does not change readiness. The partners log that.

**Tests.** `restarted_agent_is_not_ready_while_no_live_partner_reaches_it`, the test in `membership/reachability.rs`, and `cases/manual/isolated_host_is_ready.py`.
