# OB5: a restored member hashed large content within a step

**Found by** an independent test of storage, run by a model. With 2,000 MiB of declared content it saw two failovers and a freeze without a fault.

**Cause.** A restored process opens its files again at their first use. Content beyond the memory budget is hashed at each open, at about 2 GB/s. The primary had opened the file long before, so its followers alone stalled in that step.

**Fix.** The offer of a transfer names the entries of 16 MiB or more that the source has opened. The target of a background copy loads them for its process before it counts.

**Rejected.** To trust an earlier hash would let damage to the disk reach a process. To hash all declared content for each copy costs seconds for files that no match opens. To keep a member that is hashing avoids the replacement, but not the freeze.

**Cost.** Such a copy, also that of a start, takes the time of the hash. After a copy for which players wait, the first read still waits for it.

**Test.** `a_restored_process_waits_for_no_large_entry_that_its_source_has_opened`.

## After a copy for which players wait

The target now starts the hash when it has the content, and the match resumes meanwhile. A read after the hash does not wait, and an earlier one waits only for the rest of it.
`the_target_of_a_repair_hashes_a_large_open_file_before_the_next_read` shows that.

A program that reads the file in every tick still pauses. Only a hash for each block would end that, but the process maps the file itself, so nothing sees which block it reads. To skip the hash would let a damaged disk reach a process.
