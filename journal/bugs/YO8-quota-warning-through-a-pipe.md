# YO8: a recording at its quota gave no warning through a link or a pipe

**Found by** an independent test of the operator's tools, run by a model.

**Cause.** `match recording` and `replay` took the length from a regular file.

**Fix.** Both count the bytes.

**Test.** `warns_of_the_quota_of_a_recording_that_is_written_to_a_device`. **Cost.** None.
