# YH2: a failover forgets the latest repair for drift

**Found by** an independent test of replication, run by a model. A nondeterministic program lost its primary and a spare, and its next vote froze it for 15 s in place of 1 s.

**Cause.** A vote counted as repeated only in an epoch that a repair for drift had started.

**Fix.** The end of the 30 s passes to each later epoch, and to the backup.

**Test.** `failovers_do_not_prolong_the_vote_on_repeated_drift`.

**Cost.** `Configuration` has a new field.
