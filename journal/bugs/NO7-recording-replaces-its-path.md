# A download of a recording replaced a FIFO or a symbolic link

An independent test of the operator's tools, run by a model, found it. The command exited with 0, the reader of the FIFO got nothing, and a regular file had its name.

**Cause.** The command renamed a temporary file over any path.

**Fix.** It writes directly to an existing path that is not a regular file.

**Test.** `writes_a_recording_through_a_link_and_into_a_pipe`.

**Cost.** After a failure, such a path has the first part of the recording, and there is no `FILE.partial`.
