# TO1: an exiting agent failed its requests with 500, and panicked

**Found by** an independent test of the operator's tools, run by a model. 13 of 48 stops failed during a rolling restart. A test of the core saw the panic. The fix of H5 had caused both.

**Cause.** The runtime of the agent shut down while the threads of the API still polled handlers that used its tasks and timers.

**Fix.** The runtime lives until the process exits. Clients see a closed connection, and ask another agent.

**Test.** `requests_to_an_agent_that_exits_fail_only_as_unreachable`.

**Cost.** None.
