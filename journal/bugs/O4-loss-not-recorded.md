# Nobody recorded a loss until a command read the match

Found by independent tests of the arbiter, of client histories and of the gateway, run by a model.
After a restart of both hosts, players and backends waited for 15 minutes. A match whose last member had lost its process stayed `recovering` after `host remove` of the other.

**Cause.** Only requests of the API recorded a loss. A member without a process waited for a message from the other host.

**Fix.** A loss becomes final only when an agent is replaced or removed, so the agent that does either scans the matches. Settling in the locator was rejected, since players would then cause writes.
The agent of a member without a process reads the record of the other host every second.

**Test.** `records_a_loss_without_a_request_for_the_match` and `a_member_without_a_process_records_the_loss_once_the_other_host_is_removed`.

**Cost.** One listing of the matches for each restart of an agent and each `host remove`.
