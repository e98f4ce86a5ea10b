# YH8: released output was unavailable although running hosts had it

**Found by** an independent test of client histories, run by a model. After three failovers, `match logs` lacked 14 MiB that four restarted hosts stored.

**Cause.** The status names only the members of the last epochs, and a restarted host never offered its copy.

**Fix.** A search also [reads the history archive](YO2-downloads-omit-hosts.md). For a match with more epochs than that holds, a restarted host hands its copy over as in a drain.

**Tests.** `a_download_asks_a_former_member_that_the_status_no_longer_names`, `a_restarted_host_that_has_left_the_history_hands_over_its_copy`.

**Cost.** After a restart, up to two requests for each stored match with over 16 epochs.
