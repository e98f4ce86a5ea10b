# Open: BA4, BE5, BO5, BO12, BO14, BQ2, BQ3 and BQ4

An independent test, run by a model, found each of these. The causes come from reading the code, and the fixes have not been tried.
`cases/run_cases.py BINARY ID` shows each bug, and each case passes with `--control`.

| Id | How it shows | Cause | Fix to try | Case |
|---|---|---|---|---|
| BQ2 | A match of two members is lost to one death, 1 s after the process of its follower has paused for 0.6 s on a full host | Without memory for a second process, the agent's `transfer/receiver.rs` overwrites the only one, although it is only stalled | Evict other replicas first, and without room overwrite a stalled last successor only after a much longer timeout | [Since fixed](BQ2-overwrite-on-a-full-host.md) |
| BQ3 | Each drift freezes a match of two members and 512 MiB for 4.5 s on 1 Gbit/s. Before the fix of CR8 it was 0.2 to 0.4 s | The copy goes to an empty second process, so all pages cross the network | Fill the second process from the first on the same host, and send only the difference | [Since fixed](BQ3-whole-copy-after-each-drift.md) |
| BQ4 | `match migrate --to` a free host times out for a match that drifts in every fifth tick | The next drift outvotes the learner before it is certified, and urgent repairs prefer members (`start_copy` in `quorum/primary/copies.rs`) | Give the learner that a member has named a turn in urgent repairs | [Since fixed](DR1-BQ4-learner-of-a-drifting-match.md) |
| BO5 | While an arbiter shard other than 0 is down, over half of the allocations fail with 503 after 2 s, although the pool has ready matches in another shard | `allocator.rs` ends the request at the first candidate that it cannot inspect, and the keeper still counts such slots as ready | Try the next candidate, and replace the slots of a shard that stays down | [Since fixed in part](BO5-allocations-during-a-shard-outage.md) |
| BO12 | A rollout to a build that exits 3 s after it listens stops all 8 working matches of a pool within 15 s | `planner.rs` retires an outdated match as soon as a new one is ready | Retire none until a new match has been ready for `MIN_READY_DURATION`, nor while `EarlyExit` is recorded | [Since fixed](BO12-rollout-to-a-build-that-exits.md) |
| BO14 | `match migrate --from A --to C`, where C has the third member, succeeds and leaves a member on A, although hosts are free | The move is an exchange of roles, and `api/commands.rs` counts the member as moved once its index is above 1 | After the exchange, replace the member on A if a host is free | [Since fixed](BO14-member-stays-after-an-exchange.md) |
| BE5 | A launcher that has replaced its own file and executes `/proc/self/exe` runs the new program. After a delete it gets `ENOENT` | `/proc/N/exe` is a symbolic link to `ProcessFiles.executable_path`. Linux keeps the open file | Keep the inode of the executable in the process, and resolve the link to it | [Since fixed](BE5-DO3-executable-link-limits-and-robust-mutexes.md) |

The test that found BE5 also saw, once and without a case, that `ulimit -f` and `ulimit -t` have no effect on a child, and that a write to a running executable gives no `ETXTBSY`.

BO10 was found with them: after a restore of a shard other than 0, the event stream repeated the events of removed matches. It no longer reproduces since removals leave tombstones, with removed or with expired matches.
The cursor is still accepted after such a restore, since `event_log.rs` checks only shard 0.

BA4 [is fixed](BA4-drain-during-a-recovery.md).
