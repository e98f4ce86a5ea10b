# WV5: the backoff of takeovers outlasted the reports of players

**Found by** an independent test of the fix of [TT3](TT3-repeated-takeovers-for-one-player.md), run by a model. Players received nothing from any host for over 10 s, and afterwards nothing from the primary. No backup took over.

**Cause.** A backup counts only reports of up to 15 s of silence. Delays of 1, 2, 4 and 8 s put the fourth takeover just after that.

**Fix.** The longest delay is 6.25 s. Counting longer silences was tried and dropped, since an existing test requires that they cause no takeover.

**Test.** `backup_takes_over_from_an_unreachable_primary_after_the_longest_backoff`.

**Cost.** Players that receive nothing from any host can cause one more takeover.
