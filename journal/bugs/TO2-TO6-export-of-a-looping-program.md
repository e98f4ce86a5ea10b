# TO2, TO6: the final export waits for an endless loop

**Found by** an independent test of the operator's tools, run by a model. A looping program with `--hang-timeout 1h` lost its files 10 minutes after `match stop`. Meanwhile its agent ignored `drain_timeout`.

**Cause.** An export starts only between two steps, and the exit of an agent waits for every export.

**Fix.** After 60 s, or once the exit of the agent waits, the export sets a flag in the shared memory of the channel. The runtime then aborts the program at its next timer tick.
During the exit a hung disk also fails the export, which has no test. An immediate abort was rejected: a long step may be in the middle of a file.

**Test.** `a_final_export_aborts_a_program_that_loops`, `an_exit_does_not_wait_for_the_final_step_timeout`.

**Cost.** The files of a step that is aborted are saved as they are. The channel has a new field.
