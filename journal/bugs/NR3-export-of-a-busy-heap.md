# A download from a match that writes much memory deposed both members

An independent test of the fixes for results, run by a model, found it. It was a regression from the export through a copy of the process. With 40 MiB of files and
10,000 written pages in each tick, `match files` caused two failovers and failed.

**Cause.** The last snapshot was taken however many pages the passes had left.

**Fix.** The process refuses that snapshot beyond 64 MiB of written pages. If the copy fails for any reason, the member exports up to 128 MiB itself.

**Test.** `a_match_that_plays_refuses_a_copy_with_too_many_written_pages`.

**Cost.** A running match with such a heap and over 128 MiB of files cannot be downloaded before its end; the error says why.
