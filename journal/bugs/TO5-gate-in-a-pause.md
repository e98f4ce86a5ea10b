# TO5: a pause of the last old hosts opened the upgrade gate

**Found by** an independent test of the operator's tools, run by a model. After 13 s, `/readyz` succeeded for good.

**Cause.** The gate ignored hosts that are down.

**Fix.** It stays closed while a match without an end names a registered agent of another release.

**Test.** `waits_for_a_match_whose_hosts_of_another_release_are_down`.

**Cost.** An old match whose hosts have both died needs `match stop` before the upgrade goes on.
