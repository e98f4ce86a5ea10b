# After a power loss, a download returned files full of zeros

An independent test of files and results, run by a model, found it. The host of the last primary lost power 7 s after the end and restarted.
`match files` returned 21,730 zero bytes with exit code 0, while the other member had an intact copy.

**Cause.** An export set the length of each file, wrote it and renamed the directory, with no sync. ext4 commits names and lengths
after 5 s and data after 30 s. The copy of a drain had the same fault.

**Fix.** The files are one tar archive. Until it is synced, its name has the hash of its content, which a later run of the agent verifies
before it serves it. The primary syncs before it records the end, each member after it, and the target of a drain before it answers.
A sync of each file of a directory was rejected, since a match can have 262,144. So was serving only after the sync, since a slow disk would
then block downloads. Directories of earlier releases are served as they are; nothing can verify them.

**Tests.** `an_archive_gets_its_final_name_only_from_a_sync`, `zeros_that_a_power_loss_leaves_are_not_served`,
`serves_and_copies_the_results_that_release_0_2_0_has_stored`.

**Cost.** The end of a match waits for a sync, for 5 s at most. Earlier releases cannot read the stored archives.
