# The manual

## Problem

The README and `docs/` had grown to 421 KB. Each bug fix had added a sentence with its constants and without its reason, and a review by a model found six sections unreadable for a newcomer.
Known issues were half of the README, and the page on performance mixed two protocols and ten commits.

## Choices

| Question | Choice | Rejected, and why |
|---|---|---|
| Which numbers stay | Limits that a program or an operator meets, formats, and the timers that a client must implement | All constants: the code has them with their reasons, and the copies had gone stale. None: a user must know that a vote can wait 15 s |
| The protocol | Each rule with the failure that it prevents, taken from the counterexamples of [the model](quorum-model.md) | A link to the model's 40 numbered rules, which assume the vocabulary |
| Figures | One section for each target, and "not measured on this release" where only the earlier protocol had one | Keeping those with a warning, which the page had tried. They are in [past benchmarks](past-benchmarks.md) |
| Options of benchmarks, checks of the simulator | Left to `--help` and to the code, which repeated them. The methods stay | |

The result has 370 KB. Most of the rest is reference for commands, the API, the player protocol and the promises, where a cut would lose a fact. The section on replication grew, since it gained the reasons.

## What the rewrite found

- The guarantees said that a final export is killed after 10 minutes, a timeout that no longer exists.
- The columns of the failover history were described for the two-member protocol, which copied before it claimed.
- The page on compatibility called Intel CPUs untested, and the README called them the only tested ones.
- Rule 16 of the model, by which a route tells the members its epoch, was not found in the product. A primary drops a player's packet of a later epoch, and does not read the record for it.
