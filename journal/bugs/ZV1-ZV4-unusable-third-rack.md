# ZV1 and ZV4: copies to the third rack keep failing

**Found by** an independent test of the fix of [ZA1](ZA1-spare-in-the-rack-of-a-member.md), run by a model. TCP to the third rack was dropped while heartbeats passed. A match got no new spare (ZV1),
and a ready spare in the rack of a member was never listed (ZV4, a regression of that fix).

**Cause.** The exclusion of one host ended before the copy to another had timed out. Every search succeeded, and the primary alternated between those hosts.

**Fix.** Failed copies to two hosts count as a failed search, and further spares avoid their racks. A match with two spares tries a third rack again after 5 s.

**Test.** `spare_goes_to_the_rack_of_a_member_while_copies_to_the_third_rack_fail`. `a_spare_in_the_rack_of_a_member_is_listed_while_copies_to_the_third_rack_fail` checks the listing of ZV4.

**Cost.** With only one spare, it then stays in the rack of a member until the next reconfiguration.
