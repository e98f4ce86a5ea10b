# An epoch that ended before output resumed was missing from the history

**Found by** a rare failure of `promises_hold_under_seeded_faults`. A corrupt spare became the backup and was replaced at once, and the fault runner could not attribute that drift.

**Cause.** A primary kept one unfinished report, which its next claim overwrote.

**Fix.** It keeps up to 16, and publishes them when output resumes.

**Test.** `epoch_that_ends_before_output_resumes_is_reported`.

**Cost.** Each of those entries shows the shared freeze, and the metrics count it once for each.
