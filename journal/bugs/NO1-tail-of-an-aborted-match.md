# An aborted match lost the tail of its output

Found by an independent test of the operator commands, run by a model.
After 64 MiB of output and a stop in a freeze, `match logs` exited with 0 without the last 64 KiB.

**Cause.** Only the step of an exit appended the tail.

**Fix.** The member that claims an abort counts the tail in the recorded length, and writes it if its claim wins. A primary leaves out the output of uncommitted steps.
Appending it to the replicated metadata was rejected, since the claim can lose.

**Tests.** `the_tail_of_an_earlier_step_has_no_later_output` and `an_aborted_match_keeps_the_tail_of_its_output`.

**Cost.** The tail of a primary is shorter by its uncommitted output.
