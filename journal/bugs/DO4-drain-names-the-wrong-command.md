# DO4: a drain advised `match stop` for an unverified match

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** All agents restart with an empty etcd. `host drain` fails and advises `match stop`, which fails after 40 s.

**Cause.** The message covered every match without a member, but only `cluster accept-records` decides an unverified one.

**Fix.** It names that command for such a match. It costs nothing.

**Test.** `a_drain_names_the_command_that_decides_an_unverified_match_without_members`.
