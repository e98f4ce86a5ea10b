# DR4: two matches of one name were ordered by wall clocks

**Found by** an independent test of restores, run by a model.

**Symptom.** A name was reused, and the host of its first match had a clock 6 s ahead. After a restore, the second match was removed with its results.

**Cause.** `created_at` ordered the two, and the loser got a tombstone and a mark on each disk.

**Fix.** The descriptor has the revision of shard 0 at which the starting host found the name free. A match of an earlier release has none: beside one, [`created_at` still decides](EV3-match-without-a-revision-always-loses.md),
and writes no tombstone or mark. Nor does an order that the clocks contradict: if all agents restart with a rolled-back store and none has a later record on its disk, revisions repeat
until a late host detects that.

**Rejected.**

- The revision of the saved record: a restoration renews it, and those of two shards are not comparable.
- The generation of the name: it returns to 0 with an emptied etcd.
- An added field of the stored descriptor: that turns its array into an object, with about 170 bytes of names. The envelope takes 34 bytes, and earlier releases ignore it there too.

**Cost.** 34 bytes for each record. After such an undetected rollback, the earlier match can get the name, where synchronized clocks gave it to the later one. Neither is deleted.

**Tests.** `a_match_that_seems_older_than_the_previous_one_of_its_name_is_restored`, `an_ended_match_that_gives_way_is_removed_only_if_the_order_is_proven`, `orders_records_of_one_match_by_epoch_and_of_two_by_start_revision`.
