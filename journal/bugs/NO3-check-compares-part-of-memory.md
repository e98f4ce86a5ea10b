# The check reported no difference after it had compared only a part of the memory

An independent test of the operator's tools, run by a model, found it. A server with 64 MiB kept one result of `rdrand` and waited for players. `check` called it supported.

**Cause.** The digest of a step covers the next 4 MiB, so a run with few steps never reached the page.

**Fix.** Both runs also digest all memory: at the end, and at intervals that take a fifth of the time at most. Doing so after every step was rejected, since a large
program would then run only a few steps.

**Test.** `check_compares_all_memory_of_a_run_with_few_steps`.

**Cost.** A check takes up to a quarter longer, plus two passes over the memory.
