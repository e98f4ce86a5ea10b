# ZO7: an agent without etcd did not exit after SIGTERM

**Found by** an independent test of the operator's tools, run by a model.

**Cause.** A replaced member retired only after it had read its record, so the drain counted it as needed for good.

**Fix.** On a draining host, a member retires once the arbiter has been unavailable for 10 s after another host has proved the replacement. The proof is a dismissal
by the other member with a later epoch, or any later epoch while the member has no claim of its own.

A member that has read the end of its match dismisses the other with the epoch of that end, which is the same proof. It does so only if it has the final files itself.

**Tests.** `an_agent_without_the_arbiter_exits_once_its_members_are_replaced` and `an_agent_without_the_arbiter_exits_once_its_matches_have_ended`.

**Cost.** Such a member does not return as a voter. A member without that proof may be the last one of its match, so it still waits for the arbiter or a second signal. The dismissal after an end is one datagram.
