# RE1: a member stayed on a host without etcd to keep its zone

**Found by** an independent test of replication, run by a model.

**Symptom.** With two zones, of which one had no route to etcd, one crash froze a match of two members until the route returned. Matches of three members with two in that zone are exposed too.

**Cause.** The successor of an isolated member had to be no more crowded, and every host that reached etcd was in the zone of the primary.

**Fix.** While fewer than two of the other members reach the arbiter, the successor only has to share its rack with no more of them. The order of priorities is then: racks, two members that can claim, zones.

Ignoring zones for every isolated member was rejected. It would move all four members into one zone, and so trade a freeze after two crashes for a loss after one failure of a zone.

**Cost.** A match of two members has one zone while the other is isolated.

**Test.** `match_survives_a_crash_in_the_only_zone_that_reaches_the_arbiter`, and `cases/replication/backup_on_isolated_zone.py --stay` with two copies.
