# BA1 to BA4: regressions of the recovery on stored facts

**Found by** an independent test of that change, run by a model.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| BA1 | A second restore recorded the intact matches of two paused hosts as lost | The roster came from the host list, which drops a host without a record. A record that nobody had offered then counted as lost | An agent keeps the roster of shard 0 until each host is removed. A loss also needs the proof that each agent of the match is replaced |
| BA2 | A match whose members had moved and restarted was deleted as expired | A running former member counted as the proof of an expiry | Hosts offer the records on their disks. An expiry needs all reports, and a match that is older than the retention time |
| BA3 | A removal by an agent of `fea19856` made a holder declare a data loss | That release logs revisions without the base | The comparison adds it |
| BA4 | A drain fails, and an agent does not exit, while a recovery waits for two hosts | A drain needs a complete listing, and a host that was stopped cleanly looks like one that crashed in its drain | [The drain reads each record by name](BA4-drain-during-a-recovery.md) |

**Tests.** `recognises_a_removal_that_is_logged_without_the_base`, `a_second_restore_waits_for_the_hosts_that_only_the_roster_of_the_first_has`, `a_match_that_has_moved_since_the_backup_and_died_with_etcd_is_lost_and_keeps_its_output`.
