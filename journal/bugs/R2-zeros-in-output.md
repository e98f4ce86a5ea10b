# After a power loss, output and recordings had zeros in the middle

An independent test of files and results, run by a model, found it. A host of a running match lost power, rejoined and became the last primary.
132 of 360 bytes of `match logs` were zero, with exit code 0, and the recording did not replay.

**Cause.** A copy was trusted up to its length, which ext4 can store before the data.

**Fix.** Each append also writes a checksum to a file that names the agent's run. A later run cuts the segment at the first append that fails,
syncs it if the disk allows that, and never extends it; the gap is filled from another copy. Trusting only synced bytes was rejected: a crash of both agents would
then discard output that is intact. Cutting at zeros was rejected, since recordings contain zeros.

**Tests.** `a_later_run_trusts_only_the_bytes_that_match_their_checksums`, `zeros_that_a_power_loss_leaves_are_not_served`.

**Cost.** A second write of 16 bytes for each append, off the path of players. The first access after a restart reads the whole segment.
