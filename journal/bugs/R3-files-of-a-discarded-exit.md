# After a drain, a download returned the files of an exit that never committed

Two independent tests, run by models, found it. A primary that was cut off ran the exit, and the match ended differently on other hosts.
After a drain to the first host, `match files` named another winner than `match logs`.

**Cause.** A member exports when it runs the exit, before the commit. A drain kept whatever files its target had.

**Fix.** The name of an archive has the identifier of its replica, and it counts only if the recorded end names that replica. A lost match
serves none. A rename after the end was rejected, since a crash between the two would lose valid files.

The members of a frozen match can be at different steps when an operator aborts it; see [NO2](NO2-files-of-an-aborted-match.md).

**Tests.** `a_drain_replaces_the_files_of_a_discarded_exit`, `the_primary_of_an_aborted_match_takes_the_files_of_the_backup`.

**Cost.** One more copy of the files after an abort.
