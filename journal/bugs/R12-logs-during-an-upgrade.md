# During an upgrade, the output of a match stopped at 1 MiB

An independent test of the operator's commands, run by a model, found it. For a running match on hosts of release 0.1.0, `match logs` printed
exactly 1 MiB and exited with 0.

**Cause.** Such an agent reports no length. The agent that relayed its answer reported the end of the chunk instead, and the command stopped there.

**Fix.** It reports no length either, so the command reads until a chunk is empty.

**Test.** `relays_a_length_only_if_the_source_has_reported_one`.

**Cost.** None.
