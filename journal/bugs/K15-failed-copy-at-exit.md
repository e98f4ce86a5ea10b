# An agent exited with 0 although its results had reached no other host

Found by the project's own manual.
After SIGTERM the agent logged a warning and exited with 0. Retiring the host then destroyed results.

**Cause.** The copy had one attempt, whose error was only logged.

**Fix.** The agent retries for `drain_timeout`, and then exits with 1. It gives up at once if every other host is down or draining, or the shutdown of a fleet would always take that long.

**Test.** `an_agent_whose_results_no_host_takes_fails_and_serves_them_after_its_restart`.

**Cost.** The last agents of a fleet that shuts down with retained matches exit with 1. During an outage of the arbiter, an agent with stored results needs `drain_timeout` to exit.
