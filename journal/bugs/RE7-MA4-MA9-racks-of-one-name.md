# RE7, MA4, MA9: racks of one name in different zones counted as one

**Found by** independent tests of replication and of the manual, run by models.

**Symptom.** The loss of a rack took 860 ms to detect, since each observer took the silent rack for its own. The status page merged the racks, and the upgrade gate miscounted them.

**Cause.** Those three compared bare names.

**Fix.** They use `Rack`, which has the zone, and its `is_same_rack`. Plain equality was rejected: while zones are being declared, the hosts of one rack differ in that, and would count as independent failures.

**Tests.** `detects_the_loss_of_a_rack_whose_name_other_zones_use_too`, `racks_of_one_name_in_different_zones_are_different_racks`, and `cases/manual/status_page_merges_zones.py`.
