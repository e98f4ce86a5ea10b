# A match that played or paused was listed as lost, and could be removed

Found by independent tests of the arbiter and of client histories, run by a model, and the project's own manual.
Agents of another cell listed a match as `lost` whose hosts had lost only etcd, and `match remove` ended it. `match stop` and `host remove` gave up a host after a pause of 7 s.

**Cause.** The probe was skipped once the liveness record had been missing for 9 s. That record expires 7 to 10 s into a pause, and at any time in an outage of etcd, yet each command trusted it.

**Fix.** An agent without a liveness record is always probed, unless its heartbeats have failed too. `match remove` needs a recorded end. `match stop` and `host remove` probe until 10 s after the
latest heartbeat, or for 10 s if they have heard none, and then read the liveness record again. A longer time to live was rejected: it delays every listing, and proves nothing after an outage of etcd.

**Test.** `an_early_expiry_of_liveness_records_gives_up_no_host_or_match_before_10_seconds`, `a_host_without_a_liveness_record_is_up_while_its_agent_answers` and
`a_match_that_is_stopped_or_removed_while_both_members_pause_does_not_play_on`.

**Cost.** Those two commands can take 13 s longer. A listing takes up to 0.5 s longer for as long as a host of another cell is down. A match that is only listed as `lost` needs `match stop` before `match remove`.
