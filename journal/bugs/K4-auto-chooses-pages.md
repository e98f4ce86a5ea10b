# K4: the default spare mode can exceed 3 s

**Found by** the project's own manual, which stated the case. A match that had pages could start to write much more, and fail before its spare replayed again.

**Cause.** `auto` chose pages from past measurements, which bound nothing about the next failover. See [spare modes](../spare-modes.md).

**Fix.** `auto` always replays, and the measurements and the budget for pages are removed. An explicit `--spare pages` keeps its stated limit.

**Test.** `auto_replays_a_match_that_computes_much_and_writes_little`.

**Cost.** A match that computes much and changes little has a third execution: 0.35 cores instead of 0.0001 for `heavy --memory 2`.
