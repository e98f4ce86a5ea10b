# Open limits of arbiter recovery, results and time slices

A model that wrote none of the code tested these parts on local clusters, and reported ten findings. Eight are fixed, with the parts' own journal entries, and RS1 [all but a remainder](../verified-files.md#rs1). These remained; AL2 [is now fixed](OP1-OP2-AL2-recovery-ends-after-ten-seconds.md).

| Id | How it shows | Cause | Fix to try |
|---|---|---|---|
| AL1 | Only in the model | No member can tell a rollback from the deaths of the others; see [rule 36](../quorum-model.md) | None is known that keeps P6. The delay of claims after an outage narrows it, and [generations](../arbiter-data-loss.md#with-the-quorum-protocol) do not shorten the window |
| AL2 | Restart etcd empty, cut all hosts of a match off from it for over 10 s, and start a match with the same name. The finding, in which two hosts sufficed, is fixed: every replica offers the record | Nothing that reaches the arbiter knows the name | Refuse starts until every host of the earlier fleet is back, which one dead host would make permanent |
| TS2 | A background thread reads 100 MiB in one call. It is the rest of [TS1](../native-threads.md#time-in-syscalls) | A slice ends only between syscalls | Continue a large transfer in the next slice |

## Why no rule closes AL1 and AL2

Each has two executions that look the same to everybody who must decide, and that need opposite decisions.

| Id | Who decides | First execution | Second execution |
|---|---|---|---|
| AL1 | P, C and the arbiter, whose record names P, C, A and B | A and B have died while P and C were cut off. P5 and P6 require P to resume | A and B have taken over, and play on. The arbiter has lost their claims, and nobody who remembers a lost write has reached it yet. P4 forbids P to resume |
| AL2 | The arbiter and the agents that reach it | The name is unused, and the absent hosts are dead. A start must succeed | The absent hosts run a match of that name |

Only a memory outside the arbiter and outside the deciding hosts can tell them apart.

| Option | Why not |
|---|---|
| AL1: a claim counts once a majority of all hosts knows of it | Two of four hosts are no majority, so it breaks P6 in the smallest cluster. It also puts a round over the fleet into every takeover |
| AL1: no claim after an outage until every host has answered, or an operator agrees | One dead host would then stop all failovers after each outage of the arbiter, with or without a rollback |
| AL2: restore the earlier match under another name | It gets its failovers back, but the name still has two matches. The descriptor, which is fixed at the start, is the key of its record and of every lookup by a player. Not built |

## Remainders

Two fixes have a remainder:

- `match stop` warns if no disk has saved the results, but exits with 0. It finds that out from the text of `reason`, which should be a field.
- The only upgraded host exits with 1 after SIGTERM, since no other host can take its results.

`wake_under_spinlock.c` is looser than before the slices: its worker may find the lock taken in 8 of 300 ticks, where it could in none. A handoff cannot tell it from a starving waiter.
