# TM1: `sendfile` to a pipe hung

- **Found by** an independent test of the virtual kernel, run by a model.
- **Symptom.** A thread that alternated `sendfile` to a pipe with reads of it blocked for ever.
- **Cause.** The loop from the fix of S5 ran until the whole count for every type of output.
- **Fix.** As on Linux, `sendfile` waits for a pipe only before the first byte.
- **Test.** `sendfile_to_a_pipe_blocks_only_while_the_pipe_is_full`.
- **Cost.** None.
