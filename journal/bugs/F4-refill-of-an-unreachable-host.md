# F4: the rebalancer refills a host that players cannot reach

**Found by** an independent test of the core, run by a model: 85 to 110 freezes of 1.9 s in 52 s.

**Cause.** A takeover on behalf of players left no mark on the host, which looked healthy and short of primaries.

**Fix.** The new primary tells that host. After three different reports the host announces a penalty in its heartbeats, for 1 to 16 minutes. The rebalancer then omits it, and placement avoids it.

**Rejected.** A count on each new primary would let every other host repeat the mistake. A cordon would let untrusted players block starts.

**Tests.** `host_that_players_report_gets_no_primaries_until_its_penalty_ends`, `player_reports_on_all_hosts_block_no_start_and_no_repair`, `penalty_needs_several_matches_and_doubles_up_to_its_bound`.

**Cost.** Some matches freeze once more whenever the penalty of a broken host expires. The players of three matches can suspend the refill of a host.
