# A leave was lost in a freeze and at the stop of the proxy

An independent test of the clients, run by a model, found both. The session then blocked its token for 30 s.

**Cause.** A client repeated its leave for about 1 s, but a freeze may last 3 s. A stopping proxy exited after 2 s, while its sessions waited 5 s for acknowledgements.

**Fix.** The leave is repeated for 5 s. At a stop, sessions wait 2 s for acknowledgements, and the proxy 3 s more for their leaves.

**Tests.** `a_leave_during_a_freeze_reaches_the_successor`, `a_session_with_unacknowledged_inputs_leaves_before_the_worker_stops`.

**Cost.** Without an answer, a close and a stop of the proxy take 5 s.
