# WR1 to WR6: faults of the system index, and deep wrappers of a clock

**Found by** an independent test of the fixes of K18 and X8, run by a model.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| WR2 | An update removed an unused file. After a failover, an import beside it ended a Python match | The index had only a hash of each listing, so the whole listing gave `ESTALE` | It holds the names. A missing one is listed, and only its lookup fails | `a_system_file_that_only_the_first_primary_had_is_listed_as_stale` |
| WR4 | Imports after a failover froze a match for 1.5 to 4.6 s | Each request read the index | The four latest stay in memory | `a_request_does_not_read_the_index_again` |
| WR5 | A time budget ran 35 times too long behind four Python wrappers | A call site held four frames | It holds eight, so eight wrappers still show it | `two_loops_of_cpython_have_separate_estimates` |

**Cost.** The index has about three times its former size.

| Open | Effect | Why | Test, expected to fail |
|---|---|---|---|
| WR1 | A match that starts within minutes of an edit in place compares that file with its old version | Reading the metadata of all files adds 1.8 s to every start. Watching 17,000 directories with `inotify` was not built | `a_match_that_starts_after_an_edit_in_place_gets_the_edited_file` |
| WR3 | Files that only a read path such as `/` or `/usr/local` shows can mix the versions of two hosts | Such a path has no bound, so it cannot be indexed. Refusing all its files after a failover would end matches on equal hosts | `a_file_that_only_a_read_path_above_the_system_directories_shows_is_compared` |
| WR6 | The wall clock of a match lags by the scan that its start waited for | The clocks stand still during a file request, and then catch up at 2% | None |
