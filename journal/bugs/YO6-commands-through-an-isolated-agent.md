# YO6: commands failed or stalled through an agent that was cut off from the other hosts

**Found by** an independent test of the operator's tools, run by a model. `match logs --follow` printed nothing for 40 s, and starts failed with "no capacity".

**Cause.** The client tried another agent only if the first had lost the arbiter. It also sent each retry to the same agent.

**Fix.** It tries a second agent after `host_unavailable`, and starts a retry with a third. An agent that does not hear several hosts with liveness records gives that code instead of `no_capacity` or `timeout`.
The first fix required that it heard no host at all, so a further test (YA4) still failed with two hosts in one partition. The client tries up to five agents that report a partition.

**Tests.** `a_start_through_an_agent_that_hears_no_other_goes_to_the_next_agent`, `an_agent_that_hears_another_but_no_member_lets_the_client_retry_a_signal`.

**Cost.** A command that needs a host that is down fails only after two attempts. A signal or a stop still uses up its timeout on an isolated agent before it moves on.
