# Promises that the quorum release adds or changes

This list is model-written, from the manual of commit `8be3b6d2`. It records what commit `a2a7ad1b` adds to or changes in the promises of release `2517e9da`.
It says what the pages promise, not what was measured. "Replaces" gives ids from the list of promises of `2517e9da`; its other rows still apply, with "follower" for "backup" and "spare".
Pages without a directory are in `docs/`.

## Quorum replication

| Id | Promise | Conditions | Page | Replaces |
|---|---|---|---|---|
| QUOR1 | P1: output leaves only once a commit quorum (three members, or both of two) holds its log, and a follower has produced the same bytes | Not the results of a stop of a frozen match | `guarantees.md` | CORE2 |
| QUOR2 | P2: an input is acknowledged once the primary and a follower have read it in a released step | As before | `guarantees.md`, `protocol.md` | CORE4 |
| QUOR3 | P4: a primary sends only within the leases of a commit quorum, and a successor waits out those of its seal quorum | Clock rates within 1%; the two exceptions for pauses | `guarantees.md` | CORE6 |
| QUOR4 | P5: a match resumes within 3 s of the crash of its primary | A seal quorum reaches an arbiter quorum; two copies or a host with room; no drift, CPU starvation or `--spare pages` | `guarantees.md` | CORE8 |
| QUOR5 | P6: a match with three or four members survives the simultaneous death of any two hosts. One of two members survives one death | A discarded process and a drift of the primary each count as a failure. A sole survivor resumes after a copy | `guarantees.md` | CORE9, CORE10 |
| QUOR6 | With four members, the failure or slowness of one follower delays no output and needs no arbiter | With three it needs a claim, and freezes for an outage of the arbiter | `guarantees.md`, `arbiter.md` | CORE13, CORE15 |
| QUOR7 | A takeover is one compare-and-swap that raises the epoch by one and keeps the members. Members change within an epoch, one change at a time | A restoration adds 2²⁸ to the epoch | `architecture.md` | CORE11 |
| QUOR8 | A match aims for `--copies` members (4), adds missing ones while it plays, and names the cause in `shortage_cause` | The fourth gives way on a full host. Targets: 15 s after a host, 30 s after a rack | `cli.md`, `guarantees.md` | CORE17, CORE20, CORE29 |
| QUOR9 | `match start` returns once the match is ready and protected, and has each copy for which there is a host | Not a copy that has waited 10 s | `cli.md` | CLI8 |
| QUOR10 | Damage to one replica of three, or differing damage to two of four, never wins. One result against one raises `undecided_count`, and stops and downloads then warn | Intact replicas answer within 15 s, or at once after three undecided votes | `guarantees.md`, `compatibility.md` | VOTE1, VOTE2, CORE26 |
| QUOR11 | A fresh copy neither verifies nor votes until a whole pass of memory digests has certified it. A planned move compares the whole memory first | Waived if no certified follower answers | `architecture.md` | VOTE3 |
| QUOR12 | A match with four members and a player replaces a silent primary 30 ms before `failure_timeout`, and after 20 ms at the earliest | A second follower agrees | `membership.md` | CORE21 |
| QUOR13 | A slow primary, or one on a host that loses over 20% of its packets, hands over, and never to a slow or saturated host. `took over` and `takeovers_total` name the trigger | The lossy primary has players | `membership.md`, `operations.md` | |
| QUOR14 | No zone has a third member, and three members use three zones. A match keeps three members if a fourth would put exactly three in one zone | Subject to room; named hosts are exempt until the next takeover | `membership.md` | ZONE1, ZONE3 |
| QUOR15 | `protected` means that a commit quorum runs; `lost` that the primary is down and no seal quorum remains. `epoch` rises only with a new primary or the end | `lost` is final only with `ended_at` | `cli.md` | CLI12 |
| QUOR16 | `match migrate --from` moves any member while the match plays, and a prompt retry gets the same answer | Without a free host the member exchanges roles, or waits 60 s. It fails if a failover replaces the member first | `cli.md`, `api.md` | CLI18 |
| QUOR17 | A primary that has claimed an end sends nothing more, so the end covers all that players have seen | | `architecture.md` | |
| QUOR18 | After a data loss of the arbiter, a primary restores its record once a commit quorum has closed its epoch. A stored end holds; only `lost` gives way to a saved end | AL1, AL2 | `arbiter-data-loss.md` | ARB1, ARB3 |
| QUOR19 | With four or more arbiter shards, shard 0 gets new matches only while no other answers | | `arbiter.md` | OPS21 |
| QUOR20 | While an agent of release 0.2.0 is up, new matches have two members; they grow once it has gone. A returning old agent cannot change or end them | It omits them from its listings | `upgrading.md` | UPG1, UPG5 |

## Results

| Id | Promise | Conditions | Page | Replaces |
|---|---|---|---|---|
| SAVE1 | Only results that three disks have synced are served | Two with two members or two hosts up; one with one host registered | `results.md` | RES1 |
| SAVE2 | A download that withholds a part, or cannot tell that it is whole, exits with 1. A successful download of a running match is never shorter than an earlier one | | `results.md` | RES2 |
| SAVE3 | Files count as right only if two members export equal ones. Otherwise a running match refuses the download, and an ended one warns and has `has_unverified_files` | | `results.md` | RES8 |
| SAVE4 | A match that was stopped while frozen has the files and output of one member after one step, which covers all that players have received | Not if that member could never fetch the last steps, or a step runs for 60 s | `results.md` | RES9 |
| SAVE5 | `match stop` warns and sets `has_unsaved_results` if the results are not saved after 5 s | It still exits with 0 | `cli.md` | CLI20 |
| SAVE6 | The crash of any process adds `understudy.core` to the files; `replay` writes the same file | The latest crash, up to 256 MiB | `checking.md` | |
| SAVE7 | Every new recording replays to its end | All threads are then translated | `checking.md` | EXEC9, CLI30 |

## Pools, allocation and events

All are in `matchmaking.md`, and the retries in `api.md`.

| Id | Promise | Conditions |
|---|---|---|
| POOL1 | A pool keeps `--warm` started, protected matches ready. Any agent serves it, and no failure of a keeper waits for an election | 256 pools, names of 52 characters, 10,000 ready matches |
| POOL2 | Repeating `pool create` succeeds, and a repeated change has the same effect. With `generation`, a late attempt undoes no later change | |
| POOL3 | In a rollout, an outdated match is stopped only once a new one is ready, so a broken build takes nothing away | Without room for both, a quarter leaves first |
| POOL4 | `pool remove` stops the unallocated matches; allocated ones play on | It waits 30 s |
| POOL5 | A failing template delays starts by 1 to 30 s, and `pool list` gives the reason. A match that has ended by itself stays listed with its logs | |
| POOL6 | Of repeated boots for one start, only one gets the record and can send. A match that was lost while ready is never allocated, and is replaced | |
| POOL7 | No match goes to two keys | Within the limits of the detection of a data loss |
| POOL8 | A request with an earlier key gets the same match from any agent, with new tokens, or none if it is over. Other labels or annotations give `conflict` | Until the match is removed. `conflict` after a return to the pool, for its last 16 keys |
| POOL9 | `pool_empty` means that the request has taken nothing, and a copy with the same `request_id` is refused too | The last 16 refusals for each of 4,096 hashes |
| POOL10 | Labels and annotations of an allocation show in `match show` and `match list`, which finds the match by them | 64 labels, 16 KiB of annotations |
| POOL11 | After a data loss, agents write pools and their removals again. Matches that may have been allocated count as allocated, and are stopped only after `retention` without a player | Lost allocations lose their labels, and their keys get another match |
| EVENT1 | All agents give the same events in the same order | |
| EVENT2 | A stream that is resumed from a cursor has every later end and loss once, or fails with `cursor_expired` | The latest 250,000 events; about 40 s later if all hosts of the match die; no agent of release 0.2.0 |
| EVENT3 | `allocated` is written in the transaction of the allocation, `failed_over` within 2 s, and a provisional `lost` within 40 s, which a final `lost` or an `ended` follows | Failovers within 2 s can share an event |
| EVENT4 | `events --follow` continues through outages. After a data loss every earlier cursor expires | Earlier events can then appear again |

## Scoped tokens

All are in `api.md`. They replace the "one token has all rights" of SEC3.

| Id | Promise | Conditions |
|---|---|---|
| SCOPE1 | `read-only`, `matchmaker` and `relay` allow only the listed requests, and give 403 otherwise. A matchmaker stops only matches of pools | |
| SCOPE2 | No scope starts a program, or reads the template of a pool, or the files or recording of a match | |
| SCOPE3 | A creation or revocation takes 1 s and then holds on every agent, also on one that was paused or cut off. A creation can be repeated, and only the hash is stored | A request in progress completes. 512 tokens; 3,660 days |
| SCOPE4 | An agent that has not read the tokens for 1 s answers `arbiter_unavailable` | |
| SCOPE5 | After a data loss, agents write the tokens again and refuse them for 10 s. A revoked token works again only while no host that answered its revocation reaches the arbiter | |

## Programs

| Id | Promise | Conditions | Page | Replaces |
|---|---|---|---|---|
| CHILD1 | `fork`, `vfork`, `posix_spawn`, `execve`, `wait`, pipes, process groups, sessions and signals work as on Linux, and survive failovers | One core; 256 processes; a `fork` copies at most 64 MiB once the match listens; the listed differences | `child-processes.md` | EXEC1, EXEC6 |
| CHILD2 | The first process gets the stop signal, and its exit ends the match with its status. User ids exist only in the match | Processes are not isolated from each other | `child-processes.md` | |
| IMAGE1 | An OCI or Docker image runs unchanged, with its entry point, environment, directory, user and stop signal | `linux/amd64`; no devices, FIFOs or extended attributes | `images.md` | |
| IMAGE2 | A tag is resolved once for a match or a pool, and a repeated start returns its match although the tag has moved | | `images.md`, `api.md` | |
| IMAGE3 | A copy counts only with the whole image. A damaged file is detected, fetched from another host and repaired within 5 s | A repair resumes with the opened files. `ESTALE` if no host has the file | `images.md` | |
| IMAGE4 | An agent contacts only registries with a login or in its configuration. Credentials follow no redirect, and reach no record, log or match | `*` by default on loopback | `images.md` | |
| IMAGE5 | Wrong digests, paths that leave the root, decompression bombs and oversized images are refused, and leave nothing on the disk | Signatures are not verified | `images.md` | |
| SDK1 | A server for Agones runs unmodified over gRPC, HTTP and WebSocket, and its streams survive failovers | No player tracking; the C++, C#, Unity and Unreal SDKs are untested | `agones.md` | |
| SDK2 | `Ready` returns an allocated match to its pool. `Reserved` or `Allocated` shows only once stored, and a reserved match is neither allocated nor replaced. An allocation arrives with its metadata in one message, within 2 s | | `agones.md` | |
| SDK3 | A match without health pings for 20 s of its own time ends as `aborted`; no freeze counts. `Shutdown` gives the stop signal after 1 s and SIGKILL 30 s later | | `agones.md` | |
| SDK4 | Labels, annotations, counters and lists are stored once committed, so no failover takes one back | At most once a second; 64 KiB | `agones.md` | |

## Relays and clients

| Id | Promise | Conditions | Page | Replaces |
|---|---|---|---|---|
| RELAY1 | A UDP client continues through any relay of the group at the same peer address, and no datagram arrives twice. A paused relay applies no further input | Same source address; datagrams can be lost or reordered; TCP is reset | `relays.md`, `protocol.md` | PROXY1 |
| RELAY2 | A route serves one match on every relay until it ends, and a repeated call returns the same route. Relays keep routes through an outage | A relay needs the API to start | `relays.md` | |
| RELAY3 | A public port stays unused for 2 minutes after the end. A routing token never reaches another match, and a stranger on the shared port causes no answer or state | Not the 2 minutes after a data loss | `relays.md` | |
| RELAY4 | A flood evicts no player who sends. A client without a token gets at most three times its bytes, plus the allowance | A flood can keep new players out | `relays.md` | |
| RELAY5 | SIGTERM drains a relay, whose `/readyz` does not depend on the API | With a monitoring address | `relays.md` | |
| RELAY6 | A browser keeps P1 to P4 end to end, across failovers and changes of relay. The relay sends only to hosts of its cluster | Tested in Chromium. A page that is frozen for 30 s loses its session | `browsers.md`, `relays.md` | |
| RELAY7 | The C# package mirrors the Rust client, and allocates nothing for an input or update | Tested on Mono only | `client.md` | |

## Limits

| Id | Limit | Page |
|---|---|---|
| BOUND1 | A match that loses its primary and two followers before a repair is lost | `README.md` |
| BOUND2 | With three members, any follower's failure freezes the match for a claim. With two, it costs a whole copy, and every drift is undecided | `CHANGELOG.md` |
| BOUND3 | A vote can freeze a match for 15 s, or 60 s while a replica computes, outside P5 | `compatibility.md` |
| BOUND4 | A stall of 20 ms can move the primaries of a quiet host | `membership.md` |
| BOUND5 | The targets T2, T4, T5 and T9, and both goals for allocation, are missed. With 60,000 matches the loss of a zone broke P5, and six matches did not resume | `README.md`, `performance.md` |
| BOUND6 | Allocations, events and scoped tokens need arbiter shard 0 | `matchmaking.md`, `api.md` |
| BOUND7 | An allocation whose answer is lost runs unused unless its key is repeated | `matchmaking.md` |
| BOUND8 | A `relay` token joins any match, and the key of a relay group cannot be revoked. A core file holds the secrets of its process | `relays.md`, `checking.md` |
| BOUND9 | A server that detaches as a daemon now ends its match | `CHANGELOG.md` |

## Open bugs

| Page | Ids | Effect |
|---|---|---|
| `README.md` | LR2 | A match is lost if a drifted primary dies with its verifier |
| `README.md` | NC1, SS9 | A damaged copy can win; an exit can be recorded as a loss. 19 of 635,000 simulator seeds fail |
| `README.md` | AL1, AL2 | After a data loss of the arbiter, a match can split or lose its name |
| `known-issues.md` | K3, OL1, K17, TC1, CP1, FS7, RO1, ZO9, K31 | Freezes of over 3 s |
| `known-issues.md` | DR1, ST1, SF2 | A drifting match regains no member; slow starts; staged pages stay for 48 s |
| `known-issues.md` | YS6, K22, K26, YI4 | Players stall or lose unacknowledged datagrams |
| `known-issues.md` | TS2, TS3, SF4, X8, ZC5, UH5 | Late ticks and wrong clocks |

The known bugs of `2517e9da` that these pages do not name are not thereby fixed. `ST1` means another bug here than in that list.

## Contradictions

| Id | One statement | The other | Pages |
|---|---|---|---|
| CLASH1 | The peer protocol is now 5 and the runtime interface 4 | The class is `peer6-runtime5` | `CHANGELOG.md`; `upgrading.md` |
| CLASH2 | A rolling upgrade starts only from `fea19856` (`peer4`) | The preceding release is `2517e9da` (`peer5`), for which no page has steps. Both report version 0.2.0 | `CHANGELOG.md`, `upgrading.md` |
| CLASH3 | One token has all rights | Scoped tokens exist, and "Security" states none of their promises | `guarantees.md`; `api.md` |
| CLASH4 | P6 holds for any two hosts, and in a partition a match never splits | LR2 loses a match with two hosts, and AL1 splits one | `README.md`, "Promises" and "Known issues" |
| CLASH5 | With four members, players notice nothing when a follower fails | Their p99 freeze is 63 ms, and 86 ms after a pause | `cli.md`; `performance.md` |
| CLASH6 | At most two members are in one zone | That is a preference; one zone has all four, and named hosts are exempt | `CHANGELOG.md`; `membership.md` |
| CLASH7 | A background thread no longer stalls the tick or replaces the backup | A native thread is preempted after 1 s and its followers are copied again; TS2 and TS3 delay ticks | `CHANGELOG.md`; `compatibility.md`, `known-issues.md` |
| CLASH8 | Translated code runs 1.2 to 2.8 times as long | Up to about twice | `CHANGELOG.md`; `compatibility.md` |
| CLASH9 | Only saved results are served | A download of a match that was stopped while frozen "needs that member's host" until others have copied it | `results.md` |
| CLASH10 | A key gets its match until that is removed, "which is `retention` after its end" | `match remove` removes it at once | `matchmaking.md`; `cli.md` |
| CLASH11 | After a data loss, a lost allocation's match plays on | It is stopped after `retention` without a player | `matchmaking.md` |
| CLASH12 | A matchmaker allocates in milliseconds | p50 13 to 31 ms and p99 55 to 115 ms at 1,000 a second | `matchmaking.md`; `performance.md` |
| CLASH13 | `known-issues.md` leaves lost matches and wrong answers to the README, and OL1 is a freeze | Six matches of that run did not resume | `known-issues.md`; `README.md` |
| CLASH14 | Use etcd 3.5.33 or later | The newest tested release is 3.5.30 | `arbiter.md` |
| CLASH15 | The table of scopes lets `read-only` read the status page | The page lists scoped tokens, which no scope's row names | `api.md`; `operations.md` |

The manual no longer has these, except CLASH9 and CLASH14. No build of etcd 3.5.33 was available, and `arbiter.md` says how its rows were tested.
