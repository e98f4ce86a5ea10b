# BL1: a member waited for the copy of a dead rival

**Found by** an independent test of the fix of [CR13](CR3-CR5-CR6-CR13-full-clusters-and-permanent-crashes.md), run by a model.

**Symptom.** Two members deposed each other in a partition, and the host of the winner died. A match of 384 MiB froze for 6 s, and the time grew with the memory.

**Cause.** The loser waited 1.5 s and the time of a whole copy, with no evidence that the winner was alive.

**Fix.** The arbiter is the only thing that both reach. A primary that has taken its match back rewrites the unchanged record every 0.5 s while it copies, and the loser reads it. The wait ends 1.5 s after the last change, and no later than before.

| Option | Result |
|---|---|
| A fixed bound within P5 | A copy that takes longer is interrupted by each takeover, and one that never gets half way may start anew on another host each time |
| The registration of the winner's host | It lapses only after 10 to 15 s |

**Cost.** Two writes a second and the reads of the loser, for each match in this state. The simulator's check that every write changes the record now accepts a rewrite by a primary that can have taken its match back.

**Test.** `loser_waits_for_the_copy_of_the_winner_only_while_that_is_alive`.
