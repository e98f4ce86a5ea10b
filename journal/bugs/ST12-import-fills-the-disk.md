# ST12: an upgrade on disks that are over half full makes results unavailable

**Found by** an independent test of stored data, run by a model.

**Symptom.** Results of release 0.2.0 took 80% of their disks. After the upgrade, two of eight could be downloaded, and the disks were full.

**Cause.** An old directory entered the inventory only through a copy onto the same disk.

**Fix.** An import must leave 1 GiB or a quarter of the disk free, counting those that run beside it. Otherwise, and after any failure, the old files are synced, hashed in blocks, and served in place as a whole copy. The next start tries again.

**Rejected.** Never importing: the oldest files have no checksums, and an unchecked tail is trusted only until the next boot. An import fixes both for good.

**Cost.** 32 bytes of memory for each 256 KiB. Unpacked `files/` directories of still earlier builds have no archive to serve, and still need the room.

**Test.** `results_whose_import_fails_are_served_in_place_and_each_read_is_verified`.
