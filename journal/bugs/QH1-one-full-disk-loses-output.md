# QH1: a full disk and the loss of the backup deleted released output

**Found by** an independent check of a record of clients' requests, run by a model. Two ticks of output were on no disk, although only that of the primary had been full, for 4 s.

**Cause.** A backup learns of a commit later than its primary, and drops its held bytes when it is replaced. The snapshot for its successor starts after them, and the primary discarded them after one failed write.

**Fix.** An agent keeps the bytes of failed writes in memory, as a part of its copy. The repair of the new backup fetches them at once, and the agent's own repair writes them when its disk has room.
Letting a replaced backup write its held bytes was rejected: it cannot tell which are committed, and its host may be dead.

**Test.** `output_that_no_disk_has_taken_outlasts_the_replacement_of_the_backup`.

**Cost.** Up to 64 MiB of memory after a fault of the disk. The bytes are still lost if the agent ends, or that bound drops them, before any disk has them, as in [K14](K14-single-copy-after-the-end.md).

## QR1: an exit discarded those bytes although the disk had room again

Found by a further such test. The next repair could be minutes away, so an exit now repeats the failed writes (`an_exit_repeats_the_failed_writes`).

**Open.** It does not wait for a disk that still fails, since an agent does not know which ranges the other member has synced, and one failed disk would then block each shutdown as in ZR3.
Bytes that are queued for a hung disk are not served either. `an_exit_waits_until_a_disk_takes_the_output` is expected to fail.

**Closed** by the redesign in [results.md](../results.md), which has deleted the code and the tests that this page names.
