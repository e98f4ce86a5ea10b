# Open limits of arbiter recovery, results and time slices

A model that wrote none of the code tested these parts on local clusters, and reported ten findings. Eight are fixed, with the parts' own journal entries. These remain.

| Id | How it shows | Cause | Fix to try |
|---|---|---|---|
| AL1 | Only in the model | No member can tell a rollback from the deaths of the others; see [rule 36](../quorum-model.md) | None is known that keeps P6. The delay of claims after an outage narrows it |
| AL2 | Restart etcd empty, cut both members off from it for over 10 s, and start a match with the same name | Only members offer the record. The host of the spare knew the name | Let every replica offer it. With four members, all four must be cut off |
| RS1 | From reading | The export of a process that is stopped within a step has that step's writes | Export from a member that is between steps, or finish the step |
| TS1 | A background thread that loops on `read` of 1 MiB from a file or `/dev/urandom` | A slice counts branches, and the bytes of a syscall count as none | Charge the slice for the length of each transfer, as for a long copy |

Three fixes have a remainder:

- `match logs` of a running match without a second disk names the withheld range on standard error, but exits with 0.
- `match stop` warns if no disk has saved the results, but exits with 0. It finds that out from the text of `reason`, which should be a field.
- The only upgraded host exits with 1 after SIGTERM, since no other host can take its results.

`wake_under_spinlock.c` is looser than before the slices: its worker may find the lock taken in 8 of 300 ticks, where it could in none. A handoff cannot tell it from a starving waiter.
