# Tuning constants and import cycles at 0.2.0

The review of 0.1.0 counted 82 tuning constants for reconfiguration, spares, staging and the arbiter client. It expected the replaying
spare to remove 25. It also found an import cycle through ten files of the agent.

## Constants

The review did not list its 82, so both releases were counted by one rule: each `const` outside tests whose type is a number, a range
or a `Duration`, except format versions and sizes of types. That includes the bounds of queues. The rule finds the same 58 durations in
`replica/` as the review.

| Constants, and durations among them | 0.1.0 | `a24409b` |
|---|---|---|
| `replica/` of the core | 81, 58 | 103, 68 |
| Transfers and the spare pool, in the core and the agent | 25, 19 | 34, 21 |
| The arbiter crate, and the agent's claims | 46, 24 | 57, 28 |
| Sum of these, which contains the 82 | 152, 101 | **194, 117** |
| Detector | 16, 11 | 19, 14 |
| Placement | 26, 9 | 60, 24 |

**The goal of fewer constants is missed.** The estimate assumed that page staging would go. It stayed for `--spare pages`, with its pacer and
refresh intervals, and `auto` added a budget to choose between the modes. Outbound connections, signals, file fetches and arbiter shards
brought their own. The structure did improve: 47 constants of the replica are in `timeouts.rs`, beside the assertions of their relations.

## Import cycles

A module depends on another if it names an item of it, after re-exports are resolved. The agent had cycles of 19, 3, 2 and 2 modules, and had none
after these changes. Most came from a type that lay beside its user, and ended when the type moved to a file of its own.

The large one remained after that: `Host` holds the mailboxes, a command named `Slot`, and a slot uses `Host`.

| Option | Result |
|---|---|
| A second channel for commands that visit slots | Not built: a transfer relies on the order between a visit and the commands before it |
| A trait for slots | Not built: it would have one implementation, and every caller would change |
| A `SlotView` that borrows the four fields that other threads need | Chosen. `Slot` is now private to its shard |

In `replica/`, the log, the execution, the environment, the signals and the spare set no longer depend on `Replica`. One cycle of 16 modules
remains. Except for `role.rs`, each has an `impl Replica` block, and `Replica` holds the state types that they define. Ending it would
separate each state type from the only code that changes it, so it stays.
