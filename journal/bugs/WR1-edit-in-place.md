# WR1: a new match had the old fingerprint of a file that was edited in place

**Found by** an independent test of the fixes of K18 and X8, run by a model. After a failover the match got `ESTALE` on an equal host, or the old version on one without the edit.
A lead of that test was that `ESTALE` outlasted a move to a host with the right file.

| Cause | Fix | Test |
|---|---|---|
| A start reused the index if the directories and the generated files were unchanged | It reads the metadata of every entry, on four threads. A scan that saw a file younger than 2 s is not reused | `a_match_that_starts_after_an_edit_in_place_gets_the_edited_file` |
| The kernel stored `ESTALE` like any other result | It forgets it when a step ends without a request. Forgetting it at its first use would make a rename of a directory repeat its requests forever | `a_request_that_gave_estale_succeeds_on_a_host_with_the_right_version`, `a_stale_entry_of_a_listing_is_looked_up_again` |

`inotify` was rejected: 17,000 watches for each agent take a limit that other programs share, and they miss a write through another hard link.

**Cost.** With 150,000 entries on a loaded machine, a start took 0.51 to 0.72 s in a development build, against 0.32 to 0.40 s in the release build before.
The CPU time of the agent for a single start rose from 0.20 to 0.95 s. 150 concurrent starts on one agent share their scans: they took 10.8 s and 15.9 s of CPU time, against 11.7 s and 13.5 s.
A program that polls a stale file causes a request in each step.
