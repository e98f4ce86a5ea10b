# EQ2: readiness blamed a healthy host for the blocked port of its only partner

**Found by** an independent test, run by a model. It is a gap in the fix of [MA5](MA5-unreachable-host-is-ready.md).

**Symptom.** In an upgrade from `2517e9da`, the first upgraded host was ready with a blocked peer port. The second, healthy one failed `/readyz`, and was told to open its own port.

**Cause.** Partners have the same compatibility class, so the first host of a class has none and counts as reachable. Two hosts that do not hear each other cannot tell whose port is blocked.

**Change.** The message now also names the other hosts of the class as a cause. It lists no host names, since `/readyz` needs no token.

**The bug stays open:** the upgrade stops one host late. A check of the first host needs a probe from an agent of another class, which the old release would have to send.

Reverting the fix of MA5 was rejected. The refusal is safe, since the two upgraded hosts cannot replicate to each other, and without it the upgrade goes on past every blocked host.

**Test.** `restarted_agent_is_not_ready_while_no_live_partner_reaches_it` checks the message. No test shows the open part, which needs two releases and a firewall.
