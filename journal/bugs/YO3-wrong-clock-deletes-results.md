# YO3: a host with a wrong wall clock deleted the results of other hosts

**Found by** an independent test of the operator's tools, run by a model. A host returned with its clock 2 h ahead, and a match was gone 5 s after its end.

**Cause.** An agent compared its wall clock with the time that another host had recorded. A recording host whose clock is behind has the same effect.

**Fix.** The agent must also have known of the end for the retention time, by `CLOCK_BOOTTIME`. That wait is at most 24 h, since a fleet that restarts weekly would otherwise never end a retention of a month.
A clock that stays wrong for a day can therefore still shorten a retention of more than a day.

**Test.** `a_difference_between_wall_clocks_does_not_shorten_the_retention`. `a_start_replaces_a_lost_match_whose_retention_has_passed` simulated an expiry by such a difference, and now lets a retention of 1 s pass.

**Cost.** After a restart of all hosts that store a match, it stays for up to one more retention time, and keeps its name.
