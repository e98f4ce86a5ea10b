# YO6: commands failed or stalled through an agent that was cut off from the other hosts

**Found by** an independent test of the operator's tools, run by a model. `match logs --follow` printed nothing for 40 s, and starts failed with "no capacity".

**Cause.** The client tried another agent only if the first had lost the arbiter. It also sent each retry to the same agent.

**Fix.** It tries a second agent after `host_unavailable`, and starts a retry with a third. An agent that hears no other, although several have liveness records, gives that code instead of `no_capacity` or `timeout`.

**Test.** `a_start_through_an_agent_that_hears_no_other_goes_to_the_next_agent`.

**Cost.** A command that needs a host that is down fails only after two attempts. A signal or a stop still uses up its timeout on an isolated agent before it moves on.
