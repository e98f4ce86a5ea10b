# YO5: relayed downloads of two agents waited for each other for 15 s

**Found by** an independent test of the operator's tools, run by a model. A third of 1,200 small downloads failed.

**Cause.** A relayed download held a permit of one agent while it waited for one of the other, from the pool that the relays of that agent had emptied.

**Fix.** Forwarded requests have their own pools.

**Tests.** `stalled_downloads_block_no_forwarded_download`, `stalled_downloads_block_only_their_own_match_and_then_fail`.

**Cost.** An agent can stream twice as many downloads.
