# After a restart, intact output could not be read from a read-only disk

An independent test of the fixes for results, run by a model, found it. It was a regression from the checksums of segments.

**Cause.** The verification opened the segment for writing, and removed its checksums.

**Fix.** It only reads. If the cleanup fails, the agent remembers the valid length, serves that prefix, and adds nothing to that file.

**Test.** `serves_the_valid_prefix_from_a_disk_that_cannot_be_written`.

**Cost.** None.
