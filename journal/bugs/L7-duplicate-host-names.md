# Duplicate host names ended live matches

Found by an independent test of the operator commands, run by a model.
Two agents with the names of running hosts made a listing record their match as lost. After a duplicate had exited, the real host stayed `down`.

**Cause.** An agent overwrote the record of its name without a check, which tells the fleet that the earlier agent never returns. That agent restored only a missing record.

**Fix.** An agent first probes the recorded one, and exits if it answers. At another address it also waits for 10 s of silence and for the end of the liveness record. At the same address it need not wait,
since a paused agent would still have the port. A displaced agent writes no record, and registers again by the same rule. Two agents that start at the same moment can both register; the earlier one is then displaced.

**Test.** `an_agent_refuses_the_name_of_one_that_runs_or_pauses` and `a_displaced_agent_registers_again_only_once_the_other_is_gone`.

**Cost.** An agent whose `api_address` has changed starts 10 s later.
