# QP3: a decided vote blocks the takeover for players

**Found by** an independent test of placement and votes, run by a model. The primary lost etcd and its players, all replicas differed, and the match was still frozen after 40 s.

**Cause.** The backup ignored the reports of players even after the verdict, while the primary could not claim an epoch.

**Fix.** A primary without the arbiter stops sending `disputed_step` once it has won a vote in which no spare had its result. If one had, the backup is probably corrupt, and the match waits.

**Test.** `players_replace_a_primary_without_the_arbiter_after_a_tied_vote`.

**Cost.** The backup can win such a tie.
