# LI5, CR12: each ended stream keeps a descriptor

**Found by** an independent test of limits (LI5) and a code review (CR12), both by models.

**Symptom.** 600 ended matches left 2,430 descriptors. At the limit, `EMFILE` counted as damage.

**Cause.** The empty chunk with the saved length reopened the file, and scheduled no sync, which alone closes it.

**Fix.** Every chunk schedules one. `EMFILE`, `ENFILE` and `ENOMEM` fail a read, a scan or a write without discarding anything.

**Cost.** One sync for each stream, 30 s after its last saved length.

**Test.** `the_file_of_a_stream_is_closed_after_the_saved_length_is_written`.
