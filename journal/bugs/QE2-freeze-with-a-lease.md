# QE2: a freeze in which the primary answered pings counted as idle time

**Found by** an independent test of the fix of [YI6](YI1-YI6-evictions-and-final-inputs.md), run by a model. With a stopped backup process and a paused arbiter, the proxy evicted an active half-closed client.

**Cause.** The proxy inferred a freeze only from unanswered pings.

**Fix.** While the clocks of the match stand still, the primary sets flag 64 for relays. That also protects a UDP client that waits for an answer.
The fix of [CL5](CL5-CL6-eviction-of-a-waiting-client.md) alone covers a local TCP client.

**Test.** `a_relay_learns_of_a_freeze_in_which_the_primary_keeps_its_lease`.

**Cost.** One flag, which released clients ignore. An agent of 0.2.0 never sets it.
