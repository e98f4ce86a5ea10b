# ZO11: a repeated `match stop` restarted the timeout before SIGKILL

**Found by** an independent test of the operator's tools, run by a model, from reading the code.

**Cause.** The timer ran in the agent that served the request. If that agent died, the retry at another one waited for the whole timeout again.

**Fix.** Each replica notes when it has run the step with the SIGTERM. The primary returns the age of that step with its confirmation, and a stop subtracts the part that precedes its own request.
Counting in the client was rejected, since an attempt that has delivered nothing would shorten the time that the program has to exit.

**Test.** `a_repeated_stop_counts_its_timeout_from_the_first_sigterm`.

**Cost.** One header between agents. A primary of an earlier release, or one that was copied after the SIGTERM, reports too low an age, so SIGKILL can be late but never early.
