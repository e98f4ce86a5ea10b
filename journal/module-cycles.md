# Import cycles at 0.3.0

[The cycles of the agent were removed once](constants-and-imports.md). New features brought them back: each put its state in `Host`, and defined
that state in the file of the tasks that take a `Host`.

## Method

A throwaway script read the `use` items and the `crate::` and `super::` paths of all crates outside tests, resolved re-exports, and listed the
strongly connected components among the modules of each directory. An import between a module and its own parent does not count, so
`impl Replica` blocks form no cycle by this rule. The figures are therefore not comparable with the earlier ones.

| Cycles, and the modules in them | `d7416f98` | `b1b8f290` |
|---|---|---|
| Agent, top-level modules | 2, 14 | 0, 0 |
| Agent, all levels | 7, 33 | 2, 8 |
| Workspace, top-level modules | 23, 120 | 12, 74 |
| Workspace, all levels | 53, 238 | 37, 177 |

## The cycle of 11 modules through `Host`

| Option | Result |
|---|---|
| A context type for each part, with only its services | Not built. The receiver of transfers alone uses the arbiter, the load, the membership, the metrics, the results, the scheduler, the pool and the mailboxes, so its context would be a second `Host` |
| A trait for `Host` | Not built: it would have one implementation |
| Move the state below `Host`, and leave the tasks above it | Chosen. `mailbox` left `shard`, and `transfer_state` left `transfer` and `images` |
| Pass single services where a part needs one or two | Chosen for the gateway directory, the member limit and the removal of a match |

`images` and `transfer` called each other, since images travel on the same links. The exchange of images is now a part of `transfer`.

**What went wrong.** Moving `SYS_FUTEX_WAIT` to `shared_memory.rs` failed the test of formats, which takes every constant of that file for a part of the
runtime interface. It is now in the root of its crate.

## What remains

| Cycle | Modules | Why |
|---|---|---|
| Runtime, kernel, simulator | 23, 15, 14 | Each module adds methods to `Executor`, `Kernel` or `World`, which holds the state that the module defines. Ending that would separate each state type from the code that changes it |
| Matchmaking, the client of the arbiter | 5, 3 | The same with `MatchStore` and `Arbiter` |
| `api/results` of the agent | 6 | Orders call other hosts, and a call to the local host runs an order |
| `quorum`, `placement` and `session` of the core | 9, 10, 5 | Not attempted: bugs were being fixed in these files |
| Seven top-level pairs, and the other cycles within directories | | Not attempted |
