# A restart during a slow sync discarded whole final files

An independent test of the fixes for results, run by a model, found it. It was a regression from the first fix for power losses. Both agents restarted before
their syncs had finished, and both then refused their intact archives.

**Cause.** An unsynced archive was trusted only by the run that wrote it.

**Fix.** Its name has the hash of its content, and a later run verifies it. The boot id was rejected as the name, since a disk can lose its cache without a reboot.

**Test.** `a_later_run_trusts_an_unsynced_archive_only_if_it_has_its_hash`.

**Cost.** Each archive is hashed while it is written.
