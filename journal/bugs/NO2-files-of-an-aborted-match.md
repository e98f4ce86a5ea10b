# NO2: the files of an aborted match were ahead of its output

**Found by** an independent test of the operator commands, run by a model. With the backup gone, `match stop` aborted a frozen match. `match files` then returned 250 ms of writes
that `match logs` did not have, with exit code 0.

**Cause.** The output ended at the last committed step. The files could come only from the primary's process, which had run further.

**Fix.** No history can follow a recorded end, so the claim of the abort commits the steps that its member has run. The end names that member, its lengths are those of that member,
and the files of the other one never count. Failing the download was rejected: a missing backup is the usual reason for an abort, so most aborts would lose all files.

**Tests.** `the_files_of_an_aborted_match_agree_with_its_output`. The simulator compares each such end with the state of the primary's program.

**Cost.** If that member's disk is lost before another host has copied the files, the download fails, although the other member has those of a nearby step. So does it if the primary is within a step
and the backup is gone. The end has one more optional field, which earlier releases ignore.

**Consequences.** Simulator seed 3166 showed that a diverged backup still wrote its own output after such an end; it now writes none. `stops_a_match_that_has_no_host_for_its_repair` required that the output
lack the program's exit, which a primary can run in the 250 ms after the death of its backup. The files had that exit all along. The test now requires that both agree.
