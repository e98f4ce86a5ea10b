# `copy_file_range` copied its own output

- **Found by** an independent test of the virtual kernel, run by a model.
- **Symptom.** A copy within a file of 2 MiB returned 32 MiB.
- **Cause.** The loop from the fix of S5 read the size of the input again for each chunk.
- **Fix.** From machine version 3, the count is limited to the size before the call. As on Linux, overlapping ranges and an output that is not a regular file give `EINVAL`.
- **Test.** `copy_file_range_within_one_file_never_reads_its_own_output`.
- **Cost.** None.
