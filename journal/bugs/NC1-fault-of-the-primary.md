# NC1: a fault of the primary alone overwrites the healthy replicas

**Found by** an independent test of replication, run by a model. One flipped bit in the primary's process ended the match with SIGSEGV, and one wrong byte on its disk reached the console.

**Cause.** Every difference was resolved for the primary. The spare ran only committed records, so it never ran the differing step.

**Fix.** The primary gives its spare the records that the backup has run, which both members hold. If the spare reproduces the output digest or the memory digest of the backup, the primary asks to be replaced.
It also does so, without a spare, if its program has died of a signal and that of the backup has not. If the backup does not take over in time, it is replaced as before.
Ending the process of the outvoted primary was rejected: a nondeterministic program can lose a vote by chance, and a crash of the backup would then lose the match.

**Open: no fix is possible without a third replica from before the damage.** Let the log give the state S, and let damage turn it into S'. In run A the primary has S' and the backup S.
In run B the primary has S and the backup S'. To tell which member is damaged, a rule must know that the log gives S and not S'. The program is opaque, so only running the log from an earlier state shows that.
The members have overwritten that state, and later copies only repeat S or S'. What remains is symmetric: A looks exactly like a run of another program, whose log gives S', with a damaged backup.
Any rule is therefore wrong in one of the two, and the only alternative is to end every match that drifts. The primary wins on two hosts, with `--spare pages`, and once all older spares are lost.
`damaged_primary_of_two_members_is_replaced` shows it, and is expected to fail. [TC1](TC1-timeouts-of-the-drift-vote.md) covers a spare that is only absent.

**Open: a further fault during a vote.** Only a member can claim an epoch. A damaged primary therefore also continues if its backup fails while the spare is absent and [a new copy replaces it](NC1-further-faults-during-a-vote.md), if [that spare](TC1-failed-winner-of-a-vote.md) fails too, or if an absent spare misses the 1 s of a repeated vote.

**Test.** `member_that_differs_from_both_other_replicas_is_replaced`, `crash_of_the_program_on_one_member_needs_no_spare_to_be_survived`. The model check lets a spare take the disputed records.

**Cost.** A repair for drift first waits for the spare, for 1 s at most, and for 1.2 s more if the backup cannot claim. `ReplaceMe` and acknowledgements have a new field.
