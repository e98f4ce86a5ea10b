# YO10: a drain waited 5 s for each match if another holder died during it

**Found by** an independent test of the operator's tools, run by a model. The agent exited after `drain_timeout` with the only files of 220 matches.

**Cause.** All copies used the host table from the start of the scan.

**Fix.** A copy that has taken a second or more reads the table again for the later ones.

**Test.** `a_drain_waits_only_once_for_a_holder_that_stops_during_its_copies`.

**Cost.** One listing of the hosts for each such copy.
