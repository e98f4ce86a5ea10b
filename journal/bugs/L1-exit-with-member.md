# An agent exited while it held a member

Found by an independent test of the operator commands, run by a model.
After SIGTERM a repair put a member on the draining host while it copied results. The agent exited with 0, and a restart of one rack lost the match.

**Cause.** The agent looked for replicas once, before the copy. `host drain` had the same order.

**Fix.** Every match process holds a reservation of the load tracker. The agent exits only after it has closed that tracker, which succeeds only if no reservation exists and no process has become a member since the drain began.
Otherwise it drains and copies again. The exit after `drain_timeout` takes the same path. Closing before the copy was rejected: a match that has no other host would freeze for as long as the copy takes.

**Test.** `an_agent_stays_for_a_member_that_arrives_while_it_copies_results`.

**Cost.** The results are offered once more after each such repair.
