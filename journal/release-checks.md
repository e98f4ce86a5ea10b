# Checks of release 0.3.0

## The cases of earlier bugs

The maintainers' suite has 177 scripts that each show one bug of an earlier release on real processes. It is not in this repository, and `fea19856` passes 175.
On `d7416f98`, with 6 at a time and a load average of 100 to 200 on 32 cores, 160 passed. **No bug has returned**, so the product needed no change.
Each of the other 17 was read, and all but `aws_lc_abort` were run on `fea19856` under a similar load.

| Case | Why it failed | Then |
|---|---|---|
| X11 `zero_page_digest_stall` | Load: 20 slow ticks, and 19 on `fea19856` | At a load of 60 to 70, alternately: 1 and 8, against 2 and 7. The limit is 9 |
| S12 `join_starved_by_churn` | Its set-up failed. On `fea19856` it did too, with too few requests a second | Passed alone |
| X2 `aws_lc_abort` | The run had no network for its `cargo build` | Passed with one |
| K4 in `known_bugs` | A freeze of 5.7 s on both releases. It is the open bug K3 | |
| L6 `upgrade_gate_memory` | It needs 0.1.0 as the old release. `fea19856` refuses its third match on 8 hosts | Passed on 10 hosts, where `/readyz` stops the upgrade after the first |

### Cases that no longer apply

These 12 pass on `fea19856`, and assume its mechanisms. Each was run again with the change below, and passed.

| Case | What it assumes | The change | The test that replaces it |
|---|---|---|---|
| L1 `agent_exits_with_member` | A repair raises the epoch | `--copies 2`; wait for the new backup | `an_agent_stays_for_a_member_that_arrives_while_it_copies_results` |
| L1 `exit_with_member` | Results are in `matches/` | `--copies 2`; watch `results/` | The same |
| K1 `spare_on_backup_host` | A stalled backup process still exists after 1 s | Resume it only if it does | The simulator's check of each claim for "two members on one host" |
| K10 in `known_bugs` | A fixed offset from the largest mapping is mapped. The heap of 128 MiB was three mappings in the next run | Wait 3 s first | `migration_names_only_replicas_with_the_memory_of_the_primary`, `backup_whose_memory_differs_is_copied_in_place` |
| H1 `symlinked_key_is_visible` | `--read /` starts on any host | Declare the directory of the cluster | `a_match_cannot_read_the_target_of_a_linked_credential` |
| R6 `history/lost_match_output_expires_early` | The death of the primary and the backup loses a match | Both `--copies 2`, and the death of three members | `keeps_the_output_of_a_lost_match_until_its_loss_is_recorded_and_has_expired` |
| R7 `lost_match_longest_copy` | The same | The same | `a_lost_match_has_the_output_of_its_last_member`, `a_lost_match_has_the_output_of_a_former_member` |
| O4 `players_not_told_of_loss`, in `history/` and in `arbiter/` | The same | The same | `records_a_loss_without_a_request_for_the_match`, `any_agent_reports_a_lost_match` |
| O4 `lost_match_keeps_connections` | The same | The same | The first of those, and `only_a_closed_connection_ends_without_a_reset_when_the_session_does` |
| O4 `lost_match_stays_recovering` | The same | Both `--copies 2`, and the death of all processes | `a_member_without_a_process_records_the_loss_once_the_other_host_is_removed` |
| O8 `election_delays_expiry` | The same | Both `--copies 2`, and the death of three members | `expires_a_record_whose_lease_is_restarted` |

A wrong guess: the death of one host and of the processes of two further members was to lose a match. It survived, probably since their agents still held the log.

A case can also pass because its trigger no longer acts. R14 `unreadable_copy_files` and `failed_writeback` evict `matches/` from the page cache, which is now empty. Both also pass with `results/`.
The three other upgrade cases passed with `fea19856` as the old release, so they no longer meet an agent of 0.1.0, from which no rolling upgrade starts.

With `--copies 2` and a power loss of both members, `match recording` of the lost match exited with 0 and an empty file. Nothing of that recording had been served before, so no promise is broken, but a warning would be better.

### The other directories

| Cases | Result |
|---|---|
| The 8 of `platform/`, which fail on `fea19856` | All pass; that of the role with etcd 3.5.30 |
| The 17 of `faults/`, `network/` and `programs/` | 15 pass. `per_client_udp_port` fails as it always has. `log_holes` reads a file in `matches/`; it passes against a download without the faulty host, and `another_host_replaces_the_failed_disk_of_the_primary` replaces it |

## The promises under faults

A model that wrote none of the product ran these on one VM of 32 cores, which other work kept at a load average of 70 to 270. Times from them are no measurements.
The aimed scenarios used the players and the checkers of [the audit](../audit/README.md), with fault schedules of their own.

| Check | Build | Result |
|---|---|---|
| The audit | `786423c2` | All 115 scenarios pass, with 3,184 changes of epoch and 2,571,550 updates |
| `bench faults`, 21 runs of 4 or 6 matches, every kind but `cpu-saturation` | `786423c2` | 1,008 faults; 82 times a match lost two members. No violation, lost match or leak, and no drift but the 15 injected |
| `bench quorum two-hosts` | `786423c2` | 30 double deaths; 237 times a match lost two members. No violation or lost match |
| `bench soak`, 240 `small` matches on 6 hosts, runs of 20 minutes | `786423c2`; `962486ba` and `2bef942b`, with 270 | 320, 90 and 90 match-hours, with 54 host deaths. No violation or drift. With no idle core, each run had 273 to 1,802 reconfigurations without a fault |
| 12 hosts in 3 zones on four shards, with a backend: racks, a zone and a gateway die, and shards stop or lose their data | `786423c2`, `f400f09b` | 5 runs of 10 faults. No violation; shard 0 got no match, and failovers went on while it was down |
| 16 relays are killed or paused, beside up to two members | `786423c2` | Each of 8 UDP clients stayed one peer, nothing arrived twice, and the longest gap was 0.5 s |
| Clients ask a relay for far more than they send | `786423c2` | One address got 93% of its limit, and one /24 94%. Other players and the holder of a routing token lost nothing |
| 11 or all 24 agents restart at once, also twice in a row and with an old shard 0 | `786423c2` | All 72 losses were recorded without a lookup, and no other |
| Changed originals, damaged cache entries and result chunks, destroyed disks, silent TCP clients at the session limit | `786423c2` | Right answers, or the documented error. 7 cases of `platform/` pass; the eighth lacked its etcd release |

Three recent fixes got aimed faults, and two of them were incomplete:

| Bug | Before | The first fix, `786423c2` | `f400f09b` |
|---|---|---|---|
| [LR1](bugs/loss-during-a-repair.md): of the two intact members, one dies and the other is paused or cut off | `d7416f98` lost the match in 4 of 4 runs | 0 of 64 rounds; nor any of 256 matches that drift by themselves | 0 of 16; 0 of 64 |
| [etcd loses an end](bugs/end-lost-with-the-arbiter.md) | A match vanished in 2 of 2 runs of `d7416f98` | 0 of 100 matches | 0 of 40 |
| The same, and the host of the primary dies | | **5 of 6 runs** | 0 of 8 |
| [LG1](bugs/LG1-shorter-output-of-a-later-call.md): `match logs` succeeds with less than before | | **3 of 3 runs**, if only a removed member answers | 0 of 8 |
| `match logs` fails while one member is down | | 0 of 114 calls | 0 of 54 |

The audit keeps the two that failed, as `lose_etcd_data_and_primary_after_exit` and `read_logs_from_removed_member`.
The first attempt to repeat LG1 failed: a removed member usually has a few unsaved bytes, for which the command already exits with 1. Its whole copy must be saved.

### The repetition on `2bef942b`

104 further faults had no violation. 19 of 21 aimed scenarios passed, and 111 of the audit's 117, at a load average of up to 310:

| Scenario | Failed rules | Cause |
|---|---|---|
| Two aimed ones; `fail_backup_then_primary`, `fail_primary_then_spare`, `join_during_failovers`, `pause_seal_quorums_with_two_copies` | P5, with 3.1 to 5.4 s | Probably starvation: the recorder itself stalled for 1.4 to 5 s. All but the last were repeated once at a load of 100, and passed |
| `join_during_failovers` | `P1.commit` | The checker takes the route of a locate reply, with two addresses, for an announcement. The announced members were all up |
| `partition_with_etcd_with_two_copies` | `P1.commit` | A route has the time at which the recorder reads it, and that had stalled for more than the 0.25 s allowed. The agents' logs show the new backup by the time of the output |
| `kill_hosts_with_drift` | `logs.*` | The harness writes the warning of `match logs --follow` about an undecided vote into the same file as the output |

These three faults of the audit are still in it.

A development build of `3d10550e` passed 7 of 7 aimed scenarios. Its audit was stopped after 93 scenarios, since `--jobs 12` had raised the load to 216. 88 had passed, and three had failed on the same faults of the audit.

**Open:** `fail_hosts_with_reordering` and `mix_random_faults_with_reordering` broke P5 there, and again at a load of 100, with freezes of up to 44 s. One run had 205 takeovers of silent primaries in 50 s. P1 to P4 held.
With idle cores they passed 7 of 7 runs. On one core, the first also fails on `786423c2` and `2bef942b`, so no regression is shown.
The guess, which is not verified: the audit's relay, one Python thread for all datagrams, falls behind, and the takeovers that this causes keep it there.

## The rolling upgrade

`cases/upgrade/upgrade_under_load.py` follows the manual from a build of `fea19856`, with 8 hosts in 4 racks, 2 gateways and 3 etcd members. That build writes the configuration.
24 recorded matches play at a time, each for a minute, with 7 players of the old library and the old proxy. One more joins at the end, with a token from the start.
After the last restart two hosts die at once. Then the new command downloads all results again, and replays every recording.

| New build | Matches, none lost | Players | Refused starts | Longest gap | The longest wait for `/readyz` |
|---|---|---|---|---|---|
| `d7416f98`, load 100 to 200 | 118 | 944 | 0 | Below 0.3 s | 74 s, at the fourth host |
| `b1b8f290`, load 60 to 100; each host gets a `zone` at its upgrade | 57 | 456 | 0 | Below 0.3 s | 53 s, at the fourth host |

The two other scripts of that directory passed with `d7416f98`.

## Fixtures

| Option | Result |
|---|---|
| Write each record in a test, with the constructors of this release | Rejected. A later change of a type changes the test with it |
| Start a cluster on a copy of all state directories | Rejected. It needs real processes, and the records name the CPU class of the writer |
| One script runs a real fleet and copies what it has stored. Each crate reads its part | Chosen. The same script ran `fea19856`, of which only results and a recording had been kept |

- The records of `fea19856` showed that this release omits `former_spare_hosts` from a status. That is harmless: the old reader has a default, and [every host is asked](results.md) for a missing part.
- The two recordings of machine version 4 execute no `cpuid` and use no library, so that they replay on any CPU. They were run on one model only, and do not fix the result of `cpuid`.
- `cluster.toml` has its `boot_id` set to zeros. All other files are as written.
- There is no fixture of the image store and the hash cache, which are caches, of the head of a trimmed event log, or of a lifecycle with counters.

## Installation

From a clean clone of `b1b8f290`, `cargo install`, `demo` and the quick start succeeded, the last two without root and without a network. The package installs and purges, and `systemd-analyze verify` accepts its three units.
The package had the manual beside the README, which broke 79 links; it is now in `docs/`.

82 variants of `admin.toml`, `agent.toml` and `gateway.toml`, in other encodings and with typing errors, showed no misreading. Those that are not TOML are refused with their line.
