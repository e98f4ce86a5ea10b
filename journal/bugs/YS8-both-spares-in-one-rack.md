# YS8: with two racks, both spares went to the rack of the backup

**Found by** an independent test of the second spare, run by a model. The loss of that rack needed a whole copy, and a takeover put both members in one rack.

**Cause.** Placement asked only whether a rack has a replica of the match. Both racks had one, and the next criterion avoids the rack of the primary.

**Fix.** It prefers the rack with the fewest replicas of the match.

**Still possible.** Both spares share a rack if the other had no host with room, or if a returning replica becomes the second spare. No copy corrects that later.

**Cost.** None.

**Test.** `second_spare_goes_to_the_rack_with_the_fewest_replicas_of_its_match`.
