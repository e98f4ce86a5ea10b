# K18: after a failover, a match silently read the system files of another host

What remained is closed by [the immutable root](../immutable-root.md), which has replaced the mechanism and the tests below.

- **Found by** the project's own manual.
- **Symptom.** A match read one file of a package before a failover and one after it, and got two versions.
- **Cause.** A system file is copied at its first open, from the host that is the primary then.
- **Fix.** The first primary logs an index of fingerprints of its system files. A later primary gives `ESTALE` for a file that differs or is missing, and `ENOENT` for an additional one.
- **Equal hosts must agree.** Generated files differ in their times, so they are compared by content. `__pycache__` does not count in a listing.
- **Bounds.** A directory beyond the limits of the scan, or one that cannot be read, is marked as omitted and gives `ESTALE` after a failover. It never refuses a start.
- **Rejected.** Copying all system directories at the start takes gigabytes. Hashing them at the first start takes minutes, so a background thread does that.
- **Recent files.** A start hashes the 5,000 files with the latest change times, up to 128 MiB. Local changes are among those, even if they keep the size and the modification time.
  Equal hosts can thus have different indexes until they have hashed everything, so one that fails to download an index may be unable to build it.
- **What remains.** Until the background thread has reached it, an older file with an equal size and time passes as equal. Only the first primary can read its version, so a fix must hash
  everything before the start. That was tried, by lifting both limits: with 7.9 GB of system files the first start of an agent took 33 s from the disk and 7.5 s from the page cache, instead of 1.7 s.
  `a_system_file_with_an_equal_size_and_time_is_stale_beyond_the_hash_limit_of_a_start` is expected to fail.
- **Tests.** `host_files::tests` in the supervisor, `refuses_the_system_files_and_listings_that_differ_from_those_of_the_first_primary`, and
  `a_later_primary_refuses_only_the_system_files_that_differ` on a cluster.
- **Cost.** A match that needs a differing file gets an error, also during a rolling upgrade of the hosts. With 148,000 entries the index has about 5 MB, and the first start on an agent
  waits for a scan. The first lookup on a later primary reads the index from the state disk.
