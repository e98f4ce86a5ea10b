# RE8: a move for balance was taken for an operator's choice

**Found by** an independent test of replication, run by a model.

**Symptom.** A match that the rebalancer had moved kept all members in one zone, and was lost with it.

**Cause.** The rebalancer and `match migrate --to` sent the same request. The quorum exempts a named host only if it is more crowded than the one that it replaces, so `cases/replication/rebalanced_members_share_zone.py` passes with two, three and four copies.
But each host decides alone. Two that move members of one match to the same zone each see a harmless move. The second then concentrated the members, and its host was exempt from their separation for good.

**Fix.** Moves that placement chooses are a `Departure::Relocation`. The primary sees all moves in progress, and refuses one that separates the members less well. The member withdraws it once the record shows that.
An exemption now also ends with the epoch, as the manual says, and with the member.

Letting the move happen without an exemption was rejected: the match would depend on one zone until the next check, up to 5 s later.

**Test.** `two_moves_for_balance_to_one_zone_do_not_concentrate_the_members`.
