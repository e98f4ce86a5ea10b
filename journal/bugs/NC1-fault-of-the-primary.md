# NC1: a fault of the primary alone overwrites the healthy replicas

**Found by** an independent test of replication, run by a model. One flipped bit in the primary's process ended the match with SIGSEGV, and one wrong byte on its disk reached the console.

**Cause.** Every difference was resolved for the primary. The spare ran only committed records, so it never ran the differing step.

**Fix.** The primary gives its spare the records that the backup has run, which both members hold. If the spare reproduces the output digest or the memory digest of the backup, the primary asks to be replaced.
It also does so, without a spare, if its program has died of a signal and that of the backup has not. If the backup does not take over in time, it is replaced as before.
Ending the process of the outvoted primary was rejected: a nondeterministic program can lose a vote by chance, and a crash of the backup would then lose the match.

Without a replaying spare, a difference that is no crash is still resolved for the primary, since two replicas cannot tell which is right. So is damage that the spare has received in its snapshot.

**Test.** `member_that_differs_from_both_other_replicas_is_replaced`, `crash_of_the_program_on_one_member_needs_no_spare_to_be_survived`. The model check lets a spare take the disputed records.

**Cost.** A repair for drift first waits for the spare, for 1 s at most, and for 1.2 s more if the backup cannot claim. `ReplaceMe` and acknowledgements have a new field.
