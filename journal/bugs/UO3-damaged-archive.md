# UO3: a damaged archive of final files is served

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After bytes of a synced archive were changed or cut off on one disk, `match files` returned them with exit code 0, although the other host had an intact copy.

**Cause.** The hash of an archive was in its name only until the sync.

**Fix.** An empty file beside the archive keeps the hash, and each open checks it. An archive that differs counts as absent, so the download takes the next copy. Archives of 0.2.0 have no hash, and open as before.

**Test.** `a_synced_archive_that_is_damaged_counts_as_absent`.

**Cost.** A download reads the archive twice.
