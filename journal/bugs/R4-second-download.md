# A second download into one directory rolled a SQLite database back

An independent test of files and results, run by a model, found it. The write-ahead log of the first download remained, and SQLite applied it
to the final database: 35 rows instead of 188.

**Cause.** `match files` unpacked over the existing content.

**Fix.** It fails, and writes nothing, if the directory has a top-level name of the archive, or `dev`, `home`, `tmp` or `var`, where every match
can write. Deleting the earlier files was rejected, since they may be the operator's. Requiring an empty directory was rejected, since scripts
put the output and the recording beside the files.

**Tests.** `refuses_a_directory_with_an_earlier_download_but_not_one_with_other_files`, `a_download_does_not_mix_with_an_earlier_one`.

**Cost.** A script that downloads repeatedly must use a new directory, or remove the earlier files.
