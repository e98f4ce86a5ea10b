# WR1 to WR6: faults of the system index, and deep wrappers of a clock

**Found by** an independent test of the fixes of K18 and X8, run by a model.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| WR2 | An update removed an unused file. After a failover, an import beside it ended a Python match | The index had only a hash of each listing, so the whole listing gave `ESTALE` | It holds the names. A missing one is listed, and only its lookup fails | `a_system_file_that_only_the_first_primary_had_is_listed_as_stale` |
| WR4 | Imports after a failover froze a match for 1.5 to 4.6 s | Each request read the index | The four latest stay in memory | `a_request_does_not_read_the_index_again` |
| WR5 | A time budget ran 35 times too long behind four Python wrappers | A call site held four frames | It holds eight, so eight wrappers still show it | `two_loops_of_cpython_have_separate_estimates` |

**Cost.** The index has about three times its former size.

[WR1](WR1-edit-in-place.md), [WR3](WR3-read-paths-above-the-system.md) and [WR6](WR6-wall-clock-after-the-capture.md) have files of their own.
