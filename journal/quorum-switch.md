# Plan: switch `Replica` to the quorum module

`core::quorum::Node` has all control logic, the log and its transport. `Replica` becomes its driver, and keeps the sequencer, execution, sessions, clock, files, signals and artifacts.
`core/tests/quorum/driver.rs` is the pattern, and `core/src/quorum/protocol.md` the description. Nothing below has been tried with a real process.

## First, one commit that fixes the interfaces (owner 1)

| Today | After |
|---|---|
| `PeerMessage`, `PeerBody` | `replication::Message`. Add one variant `Body::Notice` for `Report`, `SessionAnswered` and `PartialCopy`, which `Replica` handles itself. `HostTag` and the version stay in `peer.rs` |
| `Role::{Primary, Backup, Spare}` | A view of `Node::get_activity`: primary (`Sealing` too), follower, learner. A slot holds only `Replica`; `into_spare` and `Completion::Retired` as a way to rejoin go |
| `get_peer`, `get_spare`, `list_watched_hosts` | `Node::list_peers`, up to seven, and the target of the copy |
| `is_protected`, `is_spare_settled` | `Activity::{Settled, Repairing, Following}`; `Settled`, or `Repairing` with no host available |
| `Action::{ReadRecord, SwapRecord, ProbeWrite}` | `ArbiterRequest`. `Replica` converts with `Configuration::{from_record, create_record}`, and adds the `MatchEnd` |
| `TransferKind` | `Foreground` if `CopyRequest::is_urgent`, otherwise `Background`; `SecondSpare` for the fourth member; `Start` and `Staging` stay |
| `ReplicaEvent::{RequestMigration, CancelMigration}` | `Node::set_departure`: `Migration` for the command and the rebalancer, `Drain`, and `Eviction` for a full host |

## Owners

**1. `core/src/replica/`, execution side.**

| File | Change |
|---|---|
| `mod.rs` | Holds a `Node`. `advance_with_process` follows the seven calls in `protocol.md`. `record_clock_pause` and `has_paused_since` call `Node::record_pause`. A failed process calls `discard_process`, and the replica stays |
| `sequencer.rs` | Gate on `can_append_record`, and append with `is_urgent` where it flushes today. `needs_memory_scan` makes a digest step due. Delete the takeover step of a backup. **Delete the deferral of a tick's output:** the digest entry must leave as soon as the step ends. Keep the pause after 250 ms of held output |
| `replay.rs` | Keep the content fetch, the permits and the clock, now from `get_primary_clock`. Records come from `peek_record`, also on the primary, which fetches content for adopted records from any member. Delete the acknowledgements |
| `execution.rs` | Produces `StepResult`; `Crashed` is an exit by a fault signal or an abort. Delete `recent_checks`, `memory_digests`, and the history except for held bytes and times |
| `commit.rs` | Only commits `get_released_step`, and transmits under `get_send_lease`. The route is the primary and the next two members |
| `memory_comparison.rs` | Keep only `MemoryScan` |
| `signals.rs`, `lifecycle.rs`, `ending.rs` | A deferred signal uses `request_answers` and `is_confirmed_since`. The start calls `request_first_follower`, and detects a taken name itself. The end calls `set_end_request`. `End::Stop` names this replica as final, and `ForcedStop` none |
| `messages.rs` | Passes messages on, sends the answers, and answers `Gone` for a missing replica |
| Delete | `candidacy`, `channel`, `drift_vote*`, `failure`, `follower`, `log_stream`, `migration`, `preview`, `provisioning*`, `rack_preference`, `reconfiguration`, `retained_log`, `role`, `spare`, `standby`, `write_probe`, most of `arbitration` and `timeouts`: over 6,500 lines |

**2. Copies:** `replica/transfer.rs`, `core/src/transfer/`, `agent/src/transfer/`, the spare pool.

- Start, upgrade and cancel the transfer to follow `get_copy_request`. Put `quorum::Snapshot` into `ReplicaSnapshot`. Report `finish_copy(true)` only after the target has loaded it.
- For `is_in_place`, call `load_snapshot` on the existing replica and replace its execution and sessions. If the transfer overwrites the old process, check the sender's epoch first, and then call `discard_process`.
- A host never creates a replica identifier twice. It may hold a stale learner of a match when a new one arrives; end the stale one.
- Keep the pages of a discarded or retired process for an incremental copy. `--spare pages` is `member_count` 2 with staging outside the node, and `choose_learner` prefers that host.

**3. The shard and the arbiter:** `agent/src/shard/`, `understudy-arbiter`.

- `peer_outbox.rs` and `preview_socket.rs` use the new messages. Read the preview socket at a suspicion, and before a `Seal` or `Configuration` is handled.
- `is_urgent` selects the queue, so that background claims never delay a takeover. Delete write probes.
- Map an unverified or unproven record to `RecordLost`. `Restore` must not replace a stored end. `cluster accept-records` must raise the generation, or closed replicas stay closed.
- Call `request_record` when the content of the arbiter changes, and when a route of a later epoch is given out. Call `record_agent_removal` as today.

**4. Simulator and benchmarks.** Make the quorum promises the default, and read leases from the new messages. Port each scenario's outcome before its mechanism is deleted. Delete the model of the old protocol.

**5. The rest of the agent, the command and the documents.**

- `api/{summary, records, stop, host_table, state_changes, upgrade_gate, commands}.rs`, `retention.rs`, `node/`: use `list_members()`. An agent records a loss only if the primary is gone and fewer than a seal quorum remain.
- `choose_learner` calls `placement::planner` for the host. A crowded member gets `Departure::Migration`. Delete the planner's own member changes and hand-overs, which `quorum/primary/membership.rs` decides.
- `--copies` sets `Settings::member_count`. While an agent of `fea19856` is up, aim for two; see [the record format](match-record-format.md). That needs a setter on `Node`.
- Build `ReconfigurationReport` from the changes of `Activity`. Move `protocol.md` into `docs/architecture.md`.

## What the node does not do

| Missing | Consequence |
|---|---|
| The backoff of takeovers that only players ask for | Keep it in `Replica`, which calls `request_takeover`. It was carried in the old `Configuration` |
| A preference for claimants in the announced route | The backup claims first even if it is the fourth member. Either put the backup into the route, or let a sealed member redirect players |
| The overdue tick during the claim, and a fetch of entries at the suspicion | A takeover needs two round trips after the claim, and one more if the claimant lacks entries |
| A longer lease after late answers | A lease is `lease_duration` or three round trips |
| Learners in the record | A successor knows a removed member only once that offers itself. One that is still paused 0.7 s after a takeover cannot vote |
| A background repair of the only verifier | A member of two whose memory differs is overwritten in place, so output waits for the last part of that snapshot |
| Keepalives slower than 100 ms | An idle match sends 60 datagrams a second |

## What the other new parts need from the switch

| Part | Need |
|---|---|
| Seeds | The last two fixes of the module have had only 1,000 seeds. Run several hundred thousand first, and the large model searches after any change of a rule |
| Simulator | The branches of the checkers for three and four members have never seen such a record. The `detects_*` tests of `quorum_promises.rs` use real violations of the old protocol, so each needs a `Defect`. Delete `checker/{spares,racks}.rs`. Retest seeds 26157, 33202, 28472 and 34627 of `--profile quorum`, which the old protocol fails for unknown causes. The simulated program never has unfinished slices |
| Benchmarks | `list_affected_matches` and `wait_for_copies` count two members and three copies. `bench quorum` does not measure T6 |
| Detector | It waits 100 ms longer when several racks fail, which gives freezes of about 185 ms |
| Data loss of the arbiter | Replace `replica/restoration.rs` by rules 32 to 35. Keep the guard and `RecordLost` of `shard/arbitration.rs`. `supersedes_record` ranks by epoch, so a new generation would replace a stored end. `accept_unverified_record` must advance the generation. Measure 6,000 claims with the guard and the larger record on a quiet machine |
| Files | An offer that is not in the foreground must finish `complete_tree` before its member counts |
| Results | The quorum of disks is `min(members, 3)` in `api/results/cluster.rs`; use the module's function. `choose_final_replica` must choose a member that has a process |
| Time slices | Keep the trigger of `find_trigger` for unfinished slices, the flush of such records, and `take_events`. A lazy follower does not slow the slices yet |
