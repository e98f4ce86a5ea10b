# O3: during an upgrade, signals arrive twice and tokens admit nobody

**Found by** an independent test of the operator's tools, run by a model. For a match on hosts of release 0.1.0, a repeated key and a second stop each delivered a further signal, and a token with a port admitted no player.

**Cause.** Upgraded agents did not look at the release of the members. Those of 0.1.0 ignore the identifier of a signal, and do not know the ports of a token.

**Fix.** Such a token is refused. A signal for such a match gets one attempt, which the arbiter records first, and an attempt without an answer is reported as unknown.
Refusing all keyed signals was rejected, because every command has a key and a stop must work. In the other direction an old agent forwards no identifier: its SIGTERM and SIGKILL count as those of a stop, and other signals are refused.

[K23](K23-agents-of-the-first-release.md) keeps the commands of this release away from old agents.

**Test.** `only_one_request_may_attempt_a_signal_and_the_others_see_its_commit`, `only_peer_protocols_1_and_2_are_of_the_first_release`. The handlers were tested only by scripts against the binaries of 0.1.0.

**Cost.** Up to 1,024 further keys in the arbiter, which stay. A stop whose SIGTERM has an unknown outcome fails instead of killing the program.
