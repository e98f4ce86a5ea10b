# Pages of zeros stalled each digest, and `signalfd` misplaced timer fields

- **Found by** an independent test of the runtime, run by a model.
- **Symptom.** A match that cleared 256 MiB in each tick froze for up to 300 ms once a second. A `signalfd` reported the id and the overruns of a
  POSIX timer in `ssi_pid` and `ssi_uid`.
- **Cause.** A digest does not count pages of zeros, and write-protected all of them, so the next tick took 65,536 faults. The record of a
  `signalfd` ignored `SI_TIMER`.
- **Fix.** A visit protects at most 2,048 new pages of zeros, and retries one that was written again only in one round of 61. The timer
  fields go to `ssi_tid` and `ssi_overrun`, from machine version 3.
- **Rejected.** Counting pages of zeros: whether one is resident differs between replicas. Bounding a digest by addresses: a full comparison of a
  program with large reservations would take many times as long.
- **Tests.** `a_digest_protects_few_of_the_pages_that_are_cleared_in_every_step` and `signalfd` in the conformance tests.
- **Cost.** A digest still reads every page of zeros in its range that is not protected, and an idle one is protected later than before.
