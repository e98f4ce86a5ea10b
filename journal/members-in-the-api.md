# What the commands say about a match with up to four members

Scripts know `primary`, `backup`, `spare` and six states. The record now names two to four members, and changes within an epoch.

| Question | Choice | Rejected |
|---|---|---|
| When is a match `protected`? | The agents of a commit quorum run. `members` omits a silent follower meanwhile | All members run: the state would say `recovering` for 3 to 6 s while players notice nothing |
| Who records a loss? | Any agent, once the primary is replaced or removed and fewer than a seal quorum are not | Leaving it to a live member, which might know of a released exit. It was built first. In the audit, `host remove` returned before the loss was final, and the removed hosts resumed the match |
| Where does the cause of a shortage come from? | The answering agent derives it from its host list | A field in the status: two more writes for each match of a lost rack, and stale for up to 2 s. The price is that `pending` covers both a running copy and a host that lacks room for a fourth one |
| How many disks save a result? | A commit quorum of the last members, or two once the liveness record of every third host has expired | Always three: a running match shrinks to two members on a fleet of three with one host down, but an ended one cannot, so its results would be withheld until that host returned |
| Does `match stop` fail if the results are unsaved? | No. It sets `has_unsaved_results` and warns. `match logs` fails if it withholds bytes | Exit status 1: the stop has succeeded, and a large export takes over 5 s without any fault |

## Ends

Two faults showed only in the tests of the commands, since the simulator has no exports.

- **A forced stop named no final replica,** and each member with a process exported its files. A primary that had run on without commits then supplied files of a later step than the output.
  The record now names the claimant if its process has all released steps, and otherwise the latest primary. If that host never returns, the results behave like those of a lost match.
- **The end of an exit overtook the news of its release** in a match without players, so the backup completed without an export, and only the primary had the files.
  The primary now waits for one round of answers.

An independent test by a model then changed one byte of a written file in the memory of one member of four, and `match files` returned it in 4 of 4 runs. Only the primary and the backup had exported,
and the reconciler took the archive on the most disks. Now every working follower runs the exit before the end is recorded, for at most 1 s, and the archive that the most members have exported wins.
The files of a running match and of an abort are [compared too](verified-files.md).

## Upgrades

While an agent of `fea19856` has a liveness record, each host limits its primaries to two members ([why](match-record-format.md)). The verdict of the failure detector was not used, since one routine pause
of the last old agent would have grown every match, and hidden it from that agent. The cost is a whole copy in each freeze during an upgrade, where the old release had a spare.
`cases/upgrade/matches_during_upgrade.py` checks all of this with a real build.

## The owner in an archive

The comparison of final files first reported a drift for every healthy match of the audit, whose agents each run with a group id of their own: the tar headers had the user and the group of the agent.
They are now 0. The test suite cannot show this, since all its agents run as one user. Every scenario of the audit does, through `drift.count`.
