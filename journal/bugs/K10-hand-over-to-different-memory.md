# K10: a replica whose memory differs becomes the primary

**Found by** the project's own journal; see [the corrupt spare](../corrupt-spare.md). An independent test, run by a model, changed one page of a spare, and two migrations made that the state of the match.

**Cause.** A move relied on output digests, while memory was compared at 4 MiB/s. A backup that differed was replaced only if a replaying spare agreed with the primary.

**Fix.** The memory digests form a chain, and report their position. Before any planned move the primary orders digests in quick succession until they have covered all memory. The new backup, and
a backup that is to become the primary, must have an equal chain or a snapshot from after the request. The second way lets a nondeterministic program move. A backup that is known to differ is replaced
by the same kind of move in every mode, on its own host if there is no other, with a backoff from 2 s to 5 minutes.

One digest of all memory was rejected: it would stop a large match for as long as hashing takes. A failover still waits for no comparison.

**Test.** `migration_names_only_replicas_with_the_memory_of_the_primary`, `backup_whose_memory_differs_is_replaced_in_the_background`,
`memory_that_keeps_differing_is_copied_with_backoff_and_can_migrate`, and the simulator's `VerifiedMigration` check.

**Cost.** A move has one more step for each 4 MiB, at least 2 ms apart, and waits until the spare has run them. A program whose memory is nondeterministic is copied at each backoff, and up to twice more for a move.
The step status and the snapshot have new fields.
