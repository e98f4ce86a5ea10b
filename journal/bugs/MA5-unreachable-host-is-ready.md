# MA5: `/readyz` succeeded on a host that no agent could reach

**Found by** an independent test of the manual, run by a model.

**Symptom.** A host restarted behind a firewall that dropped its peer port, for UDP or for TCP. It was ready, so a rolling restart went on.

**Cause.** Readiness checked the arbiter and the host, and no peer.

**Fix.** An agent is not ready until another has opened a link to it, if one of its cell has a liveness record. Partners connect only once heartbeats pass both ways, so one link covers both protocols.

Reporting a `fault` was rejected. A host cannot tell its own isolation from the death of its partners, and an unusable host gets no copy when they return.

**Cost.** A restarted agent is ready up to about 1 s later.

**What remains.** A port that is closed after the first link does not change readiness, and no alert reports either case.

**Tests.** `readiness_fails_while_no_live_partner_has_reached_the_agent`, and `cases/manual/isolated_host_is_ready.py`.

**The fix is reverted, with its test, and the bug is open.** Its case failed in both later runs, for an unknown reason. And for about a second after a start, its refusal hid that of the upgrade gate,
so `an_upgrade_to_other_protocols_waits_for_the_old_matches` failed once on an idle machine. A further attempt must check the gate first.
