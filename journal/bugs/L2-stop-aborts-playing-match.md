# `match stop` aborted a match that played, without SIGTERM

Found by independent tests of the operator commands and of client histories, run by a model.
An agent that was cut off from the members reported "stopped while it was frozen", and the program never saved its result.

**Cause.** The serving agent sent no signal to a host whose heartbeats it missed, and took that for a frozen match. The members obeyed any abort.

**Fix.** A member measures for how long it has been unable to commit. It refuses an abort before the timeout of the stop, unless the exit is committed, and drops an accepted one if the match
resumes first. The serving agent signals silent hosts too, and returns to the signal after each refusal. The time since the latest commit was rejected as the measure, since an idle match commits nothing.

**Tests.** `a_member_refuses_to_abort_a_match_that_plays`.

**Cost.** None. Members of earlier releases still accept any abort.
