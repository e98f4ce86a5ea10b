# ZH4: a lost reply to a stored claim froze the match

**Found by** an independent test of the core, run by a model. The freeze lasted as long as the claimant's host lacked the arbiter, and the match was listed as `protected`.

**Cause.** A candidate read the record only if its leaders were silent, so it never learned that it was the backup.

**Fix.** It also reads the record once it has been a candidate for 800 ms. As the backup it hears nothing of the new epoch, and takes over.
An independent test of this fix, run by a model, found that messages of the old epoch still ended that silence, so that only the reports of players caused the takeover (ZV3). They no longer count.

**Test.** `named_backup_takes_over_from_a_claimant_that_loses_the_arbiter_before_the_reply`. The model already lets a spare read the record at any time.

**Cost.** Up to five reads a second for each such candidate, falling to one after 4 s. The freeze in the finder's script is 2.6 s.
