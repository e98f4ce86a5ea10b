# ST3, PR6: one damaged byte in each copy destroys all final files

**Found by** two independent tests, run by models.

**Symptom.** Each copy of an archive had one wrong byte, at different offsets. `match files` failed for good, although each chunk was intact on some disk.

**Cause.** The first bad chunk withdrew the whole archive, under a name that nothing read.

**Fix.** The inventory lists a damaged archive with its readable ranges. It is a source and still the vote of its member, but no copy. Downloads and repairs join the chunks, and an error names the range that no disk has. Files that earlier releases have marked as damaged are sources again.

**Rejected.** Rewriting the bad chunk in place needs less space, but writes to the sector that has just failed, and to a file that may be the only source of other chunks.

**Cost.** A damaged file takes its space until the results expire, as before.

**Test.** `a_damaged_archive_stays_a_source_of_its_other_chunks`, `damaged_archives_are_repaired_exactly_if_they_have_all_chunks_together`, `archives_with_damage_in_different_chunks_repair_each_other`.
