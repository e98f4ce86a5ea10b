# The black-box audit

[The audit's page](../audit/README.md) describes the present. This file has the earlier findings, and every change of a
check with its reason. Models wrote and reviewed all of it.

## Findings of the first audit

Audited commit: `a69a310`, built without link-time optimization. All 39 scenarios passed in 155 s, with 1,110 changes of
epoch, 496,407 inputs and 310,209 updates, at load averages of 29 to 87 on 32 cores. Runs on three earlier commits had the
four findings below, and no violation of P1 to P5.

| | Finding | Scenario | Status |
|---|---|---|---|
| 1 | A match recorded as lost by `host remove` resumed, and accepted new players, when both paused members returned | `resume_removed_hosts` | Fixed in `5be7355`, confirmed |
| 2 | A match whose program has exited stays `protected` for 3 s after each failover, and is seeded again. With a failure every 2.5 s, this lasted 22 s | `exit_during_failovers` | Unchanged; now stated in [the state table](../docs/cli.md#match-list-and-match-show) |
| 3 | One loss of a rack with the etcd leader froze two matches for 3.88 s, at load average 88 with etcd's default timeouts. The election took 1.7 s, so P5 held, but the 3 s target for a rack was missed | `fail_racks_with_etcd_leader` | Seen once. With the [recommended timeouts](../docs/arbiter.md), 16 losses took 0.45 to 1.74 s at load average 180 |
| 4 | `match logs --follow` exited with `entity not found` when one member restarted empty while the other was paused | `resume_sole_survivor` | Fixed in `909d98b`, confirmed |

Some faults freeze a match for longer than the usual 0.1 to 0.3 s, within P5. At load averages of 50 to 110 on 32 cores:
1.0 s when two of four hosts stop at once, and in some partitions, 1.3 s for a stopped match process, and 1.6 s for a
client whose whole route has died.

## Review of the first audit's changed checks

Four checks and the client were changed after they had failed. A second model, which wrote none of those changes, compared
them with the requirements and the user docs. The verdicts are model-written. Nobody else has reviewed its corrections.

| Change | Was the old check wrong? | Was the new one strict enough? | Correction |
|---|---|---|---|
| The rack scenario counts P5 from etcd's first committed write, and `rack.freeze` counts 3 s from the fault | As P5, yes: P5 needs a quorum. As the limit for a rack, no: finding 3 is a real miss | No. etcd's timeouts were shortened in the same change, which removed the failing configuration. Without a known leader, the scenario stopped an arbitrary member | `fail_racks_with_default_etcd_timeouts` restores the configuration, so finding 3 is open and can recur under load. A missing leader fails the scenario. [The guarantees](../docs/guarantees.md) state the cost of an election |
| The etcd outage counts P5 from the first committed write | Yes. A status reply named a deposed leader, and the election took 3.1 s of the reported 3.2 s | No. A probe could end the exemption 0.2 s late, and probes that all failed exempted 10 s silently | In both scenarios the exemption ends at the start of the last failed write, and 10 s without a commit is a failure |
| The audit waits 5 s for `ended` | Yes. Nothing promises that state at once | No. The docs now state 3 s, and the 5 s began after other waits of up to 11 s | `end.delay` allows 4 s from `match stop`: 3 s, and 1 s for the exit and the arbiter write |
| Members that return after `host remove` may send for 1 s | Yes. The output is protected and of one epoch, so P1 to P4 hold, and P5's play without the arbiter rules out a check before each send | Yes, for a reachable arbiter. But the docs called the loss final, and `lost.replicas` passed if its command failed | [`host remove`](../docs/cli.md#host) and the guarantees state the behaviour, which has no limit without the arbiter. That case is not tested. The command must succeed |
| The client keeps trying after locate reply 3 | Yes. [The protocol](../docs/protocol.md#locating-a-match) requires it. The false `P1.unprotected` came from the closed client's stale route | Yes. P5 still applies, and an undefined reply now raises an error | None |

Only `fail_racks_with_default_etcd_timeouts` has run with these corrections: once, on `5cb859f` at load average 5. It
passed, with rack freezes of 1.41 to 2.14 s.

## Second audit

Another model listed the promises again from the requirements and the user docs, without reading the implementation, and
compared them with the checker. The development runs below used a build of `95fe`.

### Holes in the checker

| Hole | Change |
|---|---|
| A match that ticked but applied no input passed P5, and `wait_for_progress` timed out silently | `P5.input` |
| The 0.25 s burst of `P4.overlap` could contain new commits | `P4.stale`, which compares order and has no tolerance |
| Close and challenge packets were not recorded, so their nonces, senders and acknowledgements were unchecked | They are recorded and checked like data packets |
| `P4.bytes` ignored ranges that arrived ahead of the contiguous stream | They are compared once the stream reaches them |
| `P1.commit` skipped an epoch whose route no player had accepted | Members also come from stale packets, `match list` and the history, and all sources must agree |
| The game checked only 16 random pages a tick, and never zeroed or unmapped one, although a returned host holds old pages | The last tick checks all pages. 128 more pages are written, zeroed, discarded and remapped, and checked at every tick |
| The game's tick interval varied and it answered inputs, so by the docs it never used tick groups or deferred decryption | Two more loops, selected by `GAME_LOOP` |
| `end.status` accepted any status that contained the digit 7 | Equality |
| `memory_drift_step` and panics of the proxy were ignored | `drift.memory`, `panic` |

The stricter rules found no violation in the 39 existing scenarios.

### Failures of the new scenarios

Each was traced to the audit itself. No limit, seed or fault time changed. A review follows the table.

| Failure | Evidence | Correction |
|---|---|---|
| `end.status` in every match | The new check guessed the JSON key `code`; it is `exited` | The key |
| Both reordering scenarios froze when the relay started | The relay did not set the TTL that exempts its copies from the drop rule | It sets the TTL. Two plain sockets confirmed delay, reordering and duplication |
| `match logs` failed in `hold_console_output_and_exit`, and `P1.console` compared with the missing output | The scenario had erased the disks of both last members of an ended match | Hosts restart with their disks. Missing output still fails the scenario |
| Two TCP players missed the final update in the same scenario, with seed 2 | A backlog of inputs drew 212,082 bytes of replies in one tick. The game got the documented `EAGAIN` at 208 KiB, and exited with output in its own buffer | The game flushes before it exits. With every update padded to 4,000 bytes, the old game failed 2 of 2 runs and the new one 0 of 2 |
| `fail_hosts_under_load` reported gaps of up to 8.17 s, on 8 shared cores at load average 76 | Recorders stalled for up to 7.5 s. By kernel timestamps the longest gap between stream packets at a direct player was 1.69 s, equal to the longest freeze in the histories. Players behind the proxy had no such timestamps, so a delay in the proxy is not excluded for that run | Recorders disable garbage collection and run in sessions of their own, and UDP players of the proxy use kernel timestamps. The next runs had freezes of 0.35 s at load average 34 and 0.78 s at 74, with recorder stalls of at most 0.13 s |

The relay is a Python process because the test kernel is built without netem.

### Review of these corrections

A model that wrote none of them compared them with the requirements, the user docs and the records of the failed runs. The
verdicts are model-written. Nobody else has reviewed its two changes. Of the old tests, only the game is in the history.

| Correction | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| The key `exited` | Yes. The docs do not specify the keys of `exit_status` | Yes. But a planted violation still had the key `code`, so it did not test the value. It is now `{"exited": 137}` |
| The relay's TTL | Yes. It dropped every datagram, so the conditions of P5 did not hold | Yes. `fail_hosts_with_reordering` also requires a reordered packet |
| Restarts with disks | Yes, for one match of four: only the last members store the output. In that run, `logs --follow` extends every recorded prefix | No. It also removed the valid cases, with one disk erased. `hold_console_output_with_empty_disks` restores the original faults, and reads the first match's results before their last copy is erased |
| The game's flush | Yes. The runtime cannot deliver bytes that it refused with the documented `EAGAIN` | Yes. The game waits only for its own buffer, so it still exits with unacknowledged output |
| The recorders | Yes. They reported their own stalls as freezes | Yes. Limits and workload are unchanged. Every recorder has TCP players that are timed at the read, so a stall of 3 s still fails. The proxy no longer shares its session's CPU time with these recorders |

The recorder explains the gap of 8.17 s: by the times of its inputs, it completed only two iterations of its loop in that
gap. Throughout the run, the proxy's only thread delivered an update less than 1 s old at least every 0.41 s. Each
iteration reads all ready sockets, which gives a lower bound for each arrival time. By those bounds, no gap behind the
proxy is proven to exceed 1.44 s, and no input latency 1.67 s. The proxy did contribute: at one point it was at least 0.8 s
behind the direct players. The record thus shows no violation of P5, and excludes a long stall of the whole proxy. It
cannot exclude a delay of single sessions while their recorder was stalled.

With these changes, both console scenarios and `kill_hosts_silently`, which checks the planted violations, passed every
run, four in total.

## Third audit

A model that wrote none of the product reviewed the changes from `8e3454c` to `ab71c95`, added seven scenarios, and ran all 61
on the release build of `ab71c95`. The verdicts are model-written.

### Findings

The review found no violation of P1 to P5. The takeover step can leave a new primary active before its first commit. Sessions
send nothing until that commit, and the acknowledgements that they ignore meanwhile cost only a retransmission.

| Finding | Status |
|---|---|
| A client written from the protocol page never joined if the primary changed between the logging of its join and the first data packet. The new primary sends a challenge without a join cookie, and the page said to join again. The product's client was right | The page is fixed in `ad51d15`. `fail_hosts_before_join_acceptance` reproduces the case in every round |
| `8f93907` weakened the soak's check of the original replicas. One that exited in the last quarter had its full weight but a shorter span. If 9 of 10 exit at sample 76, a uniform leak scored 39.2 times its rate per sample, against 50 before | Fixed in `ab71c95`, which also takes the mean of the replicas that run to the end |

With that fix the check is as strict as the old one for leaked memory. It omits `Pss_File`, and a trial showed that 16 MiB of
anonymous, memfd or copied file pages still count as 16 MiB. Only the page cache is omitted. The limit, and the checks of the
oldest agent and of all processes, are unchanged.

Findings 2 and 3 of the first audit are closed as documented limits. Neither contradicts a promise or the docs. Finding 3 remains
a miss of the target for a rack with etcd's defaults, and one loss took 2.94 s in this audit.

One result of the project's own benchmark is beyond the audit's scale: [125 repairs on one link took 3.5 s](restaging-time.md).
The guarantees state that limit, but the requirements give P5 no condition on bandwidth.

### Sensitivity of the new scenarios

One build had three planted defects, and each was reported.

| Defect | Report |
|---|---|
| A sealed backup commits the step that it has run | `P1.console` in `lose_delayed_claims` and `kill_claimants`; also `logs.content` in the first |
| A whole snapshot is never cancelled | `P5.resume` of 10 s in `return_spares_during_failovers` |
| The client stops after the first stream of a listing | `list.complete` and `list.error` in `interrupt_listings` |

### Corrections of the audit

A model that wrote none of these corrections reviewed the code and the docs, without running a scenario or reading the failed
runs' records. Its verdict is that all three are as strict, and that the two with a diff change no limit, timing, workload or seed.

- The client (`4a0715d`) followed the protocol page, so its failure was a real defect of that page. It was wrong only against the
  implemented protocol. It now matches the corrected page and the product's client, and the checker is unchanged.
- The relay's filter (`6676f31`) was wrong: it passed a claim that the checks assumed to be delayed. The new filter selects every
  request that the old one selected.
- The key prefix (`c06e8ea`) is random in a local cluster, so a fixed one was wrong. A missing record still fails the scenario, and
  a listing must have all 17,000 copies. The old version was never committed, so only the new one was reviewed.

| Failure | Evidence | Correction |
|---|---|---|
| Two direct players never joined in `fail_hosts_during_paced_drains` | The first finding above. Players of the proxy that started in the same millisecond joined | The client answers that challenge with a data packet |
| `P4.claim` and `P1.unprotected` in `win_delayed_claims`, with seed 2 | etcd's log has the claim, in one transaction with a read of the old primary's host. The relay saw that host's name and passed the request | The relay looks for the name as a JSON value, so it delays more requests |
| `interrupt_listings` found no record to copy | A local cluster has a random key prefix | It reads the prefix from the configuration |

### The three failures on four cores

The first whole run had four cores, and passed 58 of 61. Every violation was `P5.resume` or `P5.input`. The first came 1 s after
`fail_hosts_under_load` began to start its 60 matches, and the cores were then 0 to 3% idle for two minutes.

| Scenario | Longest freeze | Cause |
|---|---|---|
| `fail_hosts_under_load` | 6.52 s | The hosts were starved. The agents themselves reported freezes of up to 4.3 s. Alone on the same cores, at 2% idle, it passed with 1.83 s |
| `mix_random_faults_with_reordering` | 6.41 s | The relay, which carries every datagram, was starved. All four matches stopped together without a fault, and leases took up to 2 s. In a repeat, it ran for 2 s and waited 60 s for a core, and delayed a plain UDP probe by up to 36 s |
| `fail_hosts_with_tick_groups`, which also timed out | 17.65 s | The recorder was starved, by inference, since the timeout lost the record. All 24 direct players stopped at once, while the proxy's players of the same matches had no violation. In a repeat, the recorder stalled for 25.05 s and reported 23.74 s |

As a control, these three and `fail_hosts_with_clock_offsets` started together on the four cores. All four failed on `ab71c95`, and all four on
a build from before the reviewed changes, so this is no regression. The older build also had `P2.once` and `P2.retry`, only for the 32 UDP
players that share one socket of the proxy. The eight that I decoded first lost inputs within the same 30 ms, when inputs took 12 s to have an
effect. That fits an overflow of that socket, which is outside the promises. Its drop counter was not recorded.

The second whole run had 16 cores, as in the second audit, and the same checks and seed. It passed all 61.

## The run at `fc7c93d`

The author of that commit ran the unchanged audit once, on 16 cores at a load average of 10 to 17. `fail_racks_with_default_etcd_timeouts` failed with 3.48 s, and the other 60 passed.
The logs of etcd show the cause: both survivors became candidates in terms 4 and 5, and only term 6 had a leader. Each round takes 1 to 2 s with the default timeouts, so overload
is not needed for this miss. No claim can be decided meanwhile. The run was not repeated.

## Fourth audit: the replaying spare and outbound connections

A model that wrote none of the product ran the audit on the changes since `39055b7`, and added 21 scenarios. The verdicts are model-written.
All runs used the dev profile on a 32-core VM that other builds and tests shared, so the times are provisional.

The 61 existing scenarios passed unchanged on `34ef154`, in 389 s at load averages of 48 to 106, with 2,483 changes of epoch. None had to be replaced.
Two premises had aged without causing a failure. Fault offsets straddled a timeout of 100 ms, so three schedules gained offsets of 20 to 70 ms and
kept the old ones. And by default these light matches no longer use page staging, so six scenarios now also run with `--spare pages`.

### Findings

| | Finding on `34ef154` | Scenario |
|---|---|---|
| 1 | A silently dead gateway was not replaced while the match failed over every 3 s. No request reached the backend for 25 s, until the pauses ended, although a second gateway ran. Each new primary counted the 5 s of silence from zero | `fail_gateway_during_host_pauses` |
| 2 | For the same reason, one failover 5 s after the loss of a gateway delayed requests for up to 11.1 s, and one after 2.5 s for 8.5 s. The docs said 5 to 6 s until the reset, and at most 7.4 s until the next connection. A primary also invited the gateway that had just timed out, which cost 1.5 s | `fail_gateways` |
| 3 | A paused primary received changed pages in 2 of 2 returns, 0.5 and 3.4 MB. A former backup followed the log without pages in 4 of 4. The design allows both | `return_deposed_members` |
| 4 | A gateway that resumes after its replacement still writes the requests in its buffers. They arrived up to 3 s after later requests on the new connection. Each arrived once, as promised | `fail_gateways` |

The limit of 8 s for a gateway was chosen from the docs before the first run, and has not changed.

### Sensitivity of the new scenarios

One build had two planted defects, and each was reported. No defect was planted in the gateway, so its rules rest on 14 violations planted in a record.

| Defect | Report |
|---|---|
| A spare is confirmed by its step number, without its digest | `spare.digest` and `logs.content` in `fail_members_with_drifted_spares` |
| A deposed member continues from its step number, without the hash chain | `logs.content` in `return_deposed_members` |

The first version of the drift scenario allowed any drift, and would have missed the first defect at the players: the backup's own verification
replaces a drifted replica. It now allows drift only if the spare has run no tick since its memory changed.

### The rack with etcd's default timeouts

In 24 losses on `34ef154`, at load averages of 48 to 87, all matches ran again after 1.09 to 2.84 s. Counted from the quorum, the longest freeze was 0.34 s.
With the recommended settings, 23 of 24 losses took 0.32 to 0.52 s, and one 1.07 s. These times include the audit's own probes of etcd, so they are no measure of the target.

The failure at `fc7c93d` broke no promise. P5 counts from when a quorum exists, and two split votes took the 3 s. The product cannot shorten an election,
and a claim without a quorum would break P4. The failure can recur with any split vote. Exempting the election would make `rack.freeze` a copy of `P5.resume`,
so the scenario and its limit stay, and the manual says how to read such a failure.

### Review of replaced tests

| Test | As strict as before? |
|---|---|
| `detection.rs` | At 100 ms, yes. But that is no longer the default, and only a clean death was tested at 50 ms. In a trial at 50 ms, the tests of loss and isolation had no false verdict. `tolerates_stalls_of_fifty_milliseconds` failed, which T8 allows |
| `takeover_takes_the_timeout_the_claim_and_one_step` | No. Its limit rose from 60 to 92 ms beyond the timeout, it no longer requires that the first step overlaps the claim, and it omits page staging |
| `spare_that_returns_during_a_whole_snapshot_becomes_the_backup` | Its limit fell from 1,500 to 700 ms, but it lost the crash of the first target |
| The other simulator scenarios | Their limits are unchanged, and they run with both kinds of spare. Second faults 120 to 250 ms after the first now follow the end of a failover to a replaying spare |
| The simulator's check of P5 | For the old faults, yes. The new `StallTransfers` suspends it even if a replaying spare needs no transfer |
| Its checks of leaks and of false reconfigurations, and `ForgedDismissal` | Yes. The exceptions are the one ready spare, and one migration that separates the racks after a repair |
| `untrusted_input` | For replay, yes. It no longer runs a match with page staging |
| `link.rs` | Yes. The function that changed the mark of an open link is gone, and both marks are still checked |
| 133 matches on each of four hosts, instead of 150 | Yes. The old load cannot be repaired in every order, and a new test repairs 1,500 random full fleets. The bound on admission is weaker: 80% of the ideal, where it was equality |
| `refills_a_restarted_host_and_then_stops` | No. It allows 330 copies and 500 changes of role, where 449 moves were allowed, and no longer requires 10 s without a move |
| The fault `corrupt-spare` | With page staging, yes. With replay it excuses one drift, in the next epoch on that host, and requires the repair. That follows a weaker property of the product: staged pages are verified in the failover, and the memory of a replaying spare is not. The fault waits for the repair, so no test has a second failure before it |

The authors answered most of these. The detector's tests now run at both timeouts, the takeover has bounds of 83 and 93 ms for the two kinds of spare, the crash of
the first target is back, fault offsets follow the timeout, stalled transfers excuse P5 only without a usable spare, and `untrusted_input` runs both modes. The first
step still does not overlap the claim, and the two bounds of placement are unchanged. Afterwards `4a80f7f` raised the median freeze that a new fleet simulation
allows from 200 to 260 ms. That is a looser limit, derived from the detector's rules, and above the 200 ms of T4.

### The whole runs

| Commit | Seed | Load average | Passed | Failures |
|---|---|---|---|---|
| `34ef154` | 1 | 48 to 106 | 61 of 61 | None. The new scenarios ran separately, with findings 1 and 2 |
| `d72b139` | 2 | 32 to 83 | 80 of 82 | Findings 1 and 2 |
| `3b8a320` | 1 | 10 to 34 | 80 of 82 | The two below |
| `2f6ae12`, the last audited commit | 1 | 8 to 21 | **82 of 82** | None |

The last run took 340 s with `--jobs 5`, and had 3,410 changes of epoch, 1,500,846 inputs and 1,256,608 updates. No run violated P1 to P4,
and no backend received a request twice.

| Failure on `3b8a320` | Evidence |
|---|---|
| **A violation of P5** in `fail_members_with_spares_that_lack_files`: a freeze of 3.41 s at load average 16 | The spare was fetching a file over a connection that dropped all packets, and the host of the backup stopped. A fourth host had room. The primary turned to it only after the fetch had timed out, in 3 s: a follower that reports a fetch has `CONTENT_TIMEOUT`, 60 s, instead of `STALL_TIMEOUT`. It recurred in 2 of 10 seeds, with 3.45 and 3.46 s. The scenario then gained four rounds with a longer offset, and failed in 2 of 5. The two runs on earlier commits passed, which at this rate does not date the defect |
| `outbound.resume` in `fail_gateway_during_host_pauses`: 8.15 s without a request, against a limit of 8 s | `93dc54b` carries the count of silent seconds across failovers, which fixed `fail_gateways` and cut this gap from 25 s. Each failover still discarded the second that has begun. The limit follows the earlier promise, and was not raised |

Both were fixed in the product, with no change of a limit.

- The simulator had found the same violation in seed 959890. `98c0424` gave its model of a fetch a deadline of 250 ms that the agent applied only to the disk, and so
  hid it. `2f6ae12` counts only moving data as progress. The scenario then passed 10 of 10 seeds, with freezes of up to 0.77 s. That is within P5, and above the 500 ms
  of T12, although here a host fails as well. `hung-spares.md` has the cause.
- `b7fef85` checks a silent gateway every 200 ms. The four scenarios with a paused or lost gateway, or with held streams, then passed three seeds each. A match that
  fails over every second still keeps a dead gateway, as the docs state.

Two more changes of tests are as strict as before. `976251b` no longer counts the last console bytes of an aborted backup as released, and still checks them for forks.
`adb469e` removed a test of the range of `failure_timeout`, which three tests of the commands cover.

The guarantees limit P5 to about 100 matches with `--spare pages` on one link. The requirements allow no such limit. The audit's scale does not reach it.

## Fifth audit: early pins, previews and shared datagrams

A model that wrote none of the product read the changes since `9f8daa1`, and added the eight scenarios of `claim_scenarios.py`. The verdicts are model-written.
All runs used the dev profile on a shared VM with 32 cores, so the times are provisional. No run violated P1 to P5.

| Commit | Seed | Load average | Passed | Failures |
|---|---|---|---|---|
| `ca72187`, before the eighth scenario | 2 | 13 to 83 | 89 of 89 | None |
| `d9ffa1b` | 1 | 9 to 22 | **89 of 90** | `spare.return` in `return_deposed_members` |
| `00cee90`, with the fix below applied to the working tree | 1 | 10 to 19 | 90 of 90 | None |

The second run took 438 s with `--jobs 5`. The 89 scenarios that passed had 4,141 changes of epoch, 1,836,680 inputs and 1,481,005 updates.
With etcd's default timeouts, its four losses of a rack took 1.17 to 2.32 s, and the longest freeze from the quorum was 0.40 s. A split vote can still exceed the 3 s.

### The failure

A primary was cut off for 2 s, and became the spare 2.6 s after the network had healed. T6 allows 2 s. Its offer arrived just before the detector counted its host as alive.
`wait_for_paused_spare` therefore began to wait for 1.25 times the absence that had just ended, and stored that time as the earliest of the next attempt. The return of the host did not reset it.
In a scenario reduced to that fault, `d9ffa1b` missed the limit in 8 of 48 returns, `9f8daa1` in none, and a build that does not store the time in none.
That is the fix: the function only returns whether the time is still to come. It landed as `f048a0a`.

### Sensitivity and corrections of the new scenarios

One build had two planted defects. A spare that commits the tick of a claim gave `P1.console` in `kill_claimants_with_nominated_spares`. A failover that waits for a replay permit
gave `P5.resume` in `fail_members_while_spares_await_permits`.

The first version of `kill_nominees` failed with `P1.unprotected`, and was wrong. The nominee had verified the input before it stopped, and the winner sent the answer 18 ms after that stop, within
its lease. The scenario now forbids any answer before the claim is stored, and afterwards the answer to any input that was sent after the stop. Its author made that correction.

### Review of changed tests

| Test | As strict as before? |
|---|---|
| The fleet with pauses, in `d47c5ca` | No. It bounded only the matches with no replica on a paused host, and the old assertion had found a real regression. `568eb75` restored it unchanged |
| The noise tests of the detector | They are unchanged |
| The model | Yes. A spare may now confirm before the seal, so one mutation became three, and all properties remain |
| The pages of a returning spare | Stricter: one pass instead of two |
| Buffered snapshots, the network tests and the rebalancing workload | Yes. The old cases and durations remain, and the added waits are for readiness |
| Ring pages, input batches, tick groups, the poll schedule and the spare mode | They follow intended changes of behaviour, and inject no fault |
| `detects_a_stopped_clock_with_the_real_counter` | Slightly weaker. It no longer asserts that the real counter shows no pause before the stop. The synthetic cases still check that |
| `only_the_exports_of_a_hung_process_fail` | Stricter about the hung process, but it no longer shows that the other export finishes first |

The table counts the losses with more than 50 affected matches whose median freeze exceeded the 260 ms of the fleet test, with its arguments and seeds 0 to 15.

| Build | 10 hosts | 24 hosts |
|---|---|---|
| `9f8daa1` | 1 of 24 | 0 of 32 |
| `ca72187`, which always waits for a paused spare | 11 of 30 | Not run |
| The same without the wait | 4 of 30 | Not run |
| `d9ffa1b`, which waits only where few matches are at risk | 4 of 29 | 0 of 31 |

The test therefore passes with its own seed, and not with every seed. On `9f8daa1` the pauses emptied hosts, so some of its losses were smaller. With 24 hosts, the p90 of the second loss
was 388 to 527 ms in 6 of 16 seeds on `d9ffa1b`, and at most 161 ms on `9f8daa1`. Single freezes reached 6.2 s and 4.3 s. No checker reported them, and they were not traced.

### The exit of an aborted backup

The simulator required that both members have reached a recorded exit. That fails if the primary stops inside the exiting step, the backup runs it, and the backup is then aborted.
The check was wrong. The backup cannot tell that primary from one that has sent the exit status to the players, so recording `aborted` could contradict them.

`d9ffa1b` allows the case only if the primary has been given that step. It also adds the converse: an abort never replaces an exit status that a player was sent before it.
The old check fails one new test in `aborts.rs`, and a backup that always records `aborted` fails the new check in the other. The auditor wrote this replacement.

## Both members on one host

The whole audit of a release build of `92281b8` passed 88 of 90. `mix_random_faults_with_deaths` and `mix_random_faults_with_reordering` each stored a record with both members on one host, and one of those matches was then lost.

A primary that suspects its backup may prepare a successor on the host of that backup, and it published that spare. If the backup took over instead, it named the spare on its own host. It now ignores such a spare.

The simulator had no check for this, so every earlier count of clean seeds says nothing about it. With the check, 325 of 40,000 seeds failed, and 48 after that fix. The two that I replayed migrated a primary to its own host, which is now
no target. I did not find out which commit introduced either path. Only the two scenarios were run again, not the whole audit or the million seeds.

## The run after the new results store, file trees and time slices

The audited build was a development build of `3f826a12` without its last two changes of time slices, `5302361c` and `c1b7345b`. It has the recovery from a data loss of the arbiter, the results store, the immutable
root, the new TCP streams, time slices and zones. All 90 scenarios passed in 896 s with `--jobs 3`, with 4,207 changes of epoch, 2,103,133 inputs and 1,703,001 updates, at load averages of 47 to 179 on 32 cores.
The longest freeze outside an exempt period was 2.28 s. No limit, load or seed was changed.

A development build of `51bda66c` then passed all 90 with the correction below, in 457 s with `--jobs 5`, at load averages of 21 to 75.
It had 4,159 changes of epoch, 1,860,609 inputs and 1,505,740 updates. The later changes of time slices for long copies were not audited.

### Stored output

`P1.console` read the one console file of a host. The results store keeps chunks with offsets instead, and `2f246888` ported the check by joining them up to their first gap.

| Weakness of that port | Correction in `441ea6d2` |
|---|---|
| It ignored chunks behind a gap, and a wrong chunk that a later one covered | Each chunk must equal the final output at its offset. A 55th planted violation tests that |
| `match logs` now omits what only one disk has, so it no longer showed what a primary without a backup had written | The two `hold_console_output` scenarios also read the chunks of that primary |

I expected the copy of a spare to start behind a gap, which would have made the check empty. It does not: all 80 reads started at offset 0. The eight scenarios that read chunks pass with the correction on `010d667a`.

### What the audit cannot see

Its server has one thread, and its scenarios neither roll back the arbiter nor damage stored results. So this run says little about time slices, that recovery or the repair of results.
Separate tests found regressions in the same build while the audit passed: a thread that fills large buffers stalled the tick, and all copies of an ended match could be in one rack.

## The port to the quorum protocol

The audit now has four copies by default, and runs the scenarios that need exactly two members as variants. Its first run, on a development build 20 minutes after the first real failover,
passed 105 of 112 scenarios at load averages of 18 to 75, with 2.5 million inputs and no violation of P1 to P4.

| Failure | Cause |
|---|---|
| `resume_removed_hosts` | The product. With one live member of four, `host remove` of the other three recorded no loss, and the match played on when they returned |
| `return_spares_during_failovers_with_page_spares` | The product. A slow whole copy went on for 10 s after the host with the pages had returned |
| `fail_racks_with_default_etcd_timeouts` | K31: an election of 3.9 s |
| `hold_console_output_and_exit` | The audit. `match logs` now exits with 1 when it withholds output |
| `outlast_delayed_claims`, `kill_claimants_among_three_members` | My port. One named the backup as the target of a migration; the other also delayed the claims of the survivors |
| `fail_members_with_drifted_spares` | A change of the promise; see below |

| Check | Change | Reason |
|---|---|---|
| `P1.commit` | Needs the primary and one follower of the announced route, where it needed the backup | Players learn three of four members, and those change within an epoch. `fail_followers_without_arbiter` fixes the members, and shows that three commit and two do not |
| `P4.members` | An epoch has one primary, where it had one pair | The same |
| Two failures 20 to 500 ms apart | No match of three or four members is exempt | Stricter: P6 |
| `spare.digest` | Replaced by damage that the game reports to its players | It inferred the outcome from `drift_count`. The new rule sees the damaged tick itself |
| A drifted spare of three members, and a dead primary | **Looser.** P5 counts from the restart of the dead host | One result against one must wait 15 s for the third, which may only be paused. The same schedule with four members has no exemption. The 15 s themselves are measured only in the simulator |
| `name_spare_in_both_claims` | `race_delayed_claims` | Claims name no spare any more. Two followers race instead |

A development build of `134e42de` then passed all 113 scenarios in 531 s with `--jobs 6`, beside the test suite, with 3,171 changes of epoch, 2,560,343 inputs and 2,209,497 updates.
The only later change of the product prefers the second member as the successor in a migration. The audit also found the [owner in an archive](members-in-the-api.md#the-owner-in-an-archive).

## With the early takeover

A development build of `4419b353` passed 111 of 113 scenarios in 505 s with `--jobs 6`, beside the test suite, with 3,271 changes of epoch, 2,496,171 inputs and 2,166,649 updates.
The other two failed `cli.logs`, which accepted only one of the two documented errors for output that too few disks have. It now accepts both, and they pass. The checks of the printed bytes are unchanged.
