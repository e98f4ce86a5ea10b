# A corrupt spare that replays the log

## The problem

`promises_hold_under_seeded_faults_and_nothing_leaks` failed once the spare replayed the log. Its fault `corrupt-spare` overwrites 16 words
of a spare and stops the primary's host at once, and the run counted 2 drifts where it allows none.

A spare that holds pages gets a snapshot in the failover, and the checksum of that snapshot covers every page. A replaying spare is
confirmed by its output digest. Six such faults on `7c031f5` (`bench faults --kinds corrupt-spare --faults 6 --matches 6 --hosts 5 --seed 5`)
showed what follows. The corrupt spare became the backup, and then:

| Cases | What happened |
|---|---|
| 3, all with 256 MiB | A damaged word reached an output within 0.1 to 2 s. The output was held, and the backup was replaced from a snapshot |
| 2 | A memory digest differed after 1 to 2 s. That was only logged, so the corrupt backup stayed, and could have taken over |
| 1 | Nothing showed before the run ended |

No promise was broken. The runner counts a differing memory digest and a replacement separately, so one corruption could count twice.

The code had a further gap. A backup that was replaced for drift offered itself as the spare with its log position. Its records are a prefix of the log, so the
primary would accept it with its corrupt memory.

## Options

| Option | Decision |
|---|---|
| Compare all memory before a spare is named | Rejected. The failover would again take a time that grows with the match. It would also gain little: the same damage 10 ms later hits a backup, in either mode and in the earlier release |
| Replace the backup at every differing memory digest | Rejected. A program that keeps `rdrand` results in memory would get a new backup every second, without end |
| Replace the backup if a spare has reproduced the primary's digest of the same step | Chosen. A nondeterministic program fails that test, and the replacement is a change of roles with no snapshot |

A backup that was replaced for drift now offers only its pages, which the next transfer verifies.

Two limits remain. The digests cover 4 MiB a second, so damage in a match of 256 MiB can stay unseen for 64 s. And with `--spare pages`
there is no third digest, so a backup whose memory differs is still only reported.

## The change to the test

The premise "a corrupt spare never causes drift" holds only for pages. The seed, the kinds, the limits and the load of the test are unchanged, except that
the runner now gives the matches `replay` and `pages` in turn.

| Mode | Check |
|---|---|
| `pages` | As before: any drift fails the run |
| `replay` | Drift is allowed in one epoch of one match: the epoch that follows the corruption, if the corrupted host is its backup. An epoch ends once, so at most one replacement is excused |
| `replay`, new | The runner reads the 16 words back. The fault fails unless, within the usual 150 s, no member holds any of them |

The report lists the excused replacements as `injected_drift_count`. `only_the_epoch_of_a_corrupt_backup_may_have_drift` tests the counting.
Since the seed picks only one match, `corrupt_pages_of_a_spare_cause_no_drift` and `a_corrupt_replaying_spare_is_replaced_at_most_once` run one mode each.
The match of the second is so quiet that its output rarely shows the damage, so it needs the new rule to pass.

A false verdict between the corruption and the death would move the corrupt replica to a later epoch. The run then fails, although the system is right.
I kept the narrow rule, since that window is a few milliseconds.
