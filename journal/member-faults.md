# Judges for quorum replication: checks and benchmarks before the protocol

## Problem

A quorum of four members is to replace the primary and its one backup. The simulator's checks assumed two members and read the peer of a replica.
No benchmark killed two hosts at once or slowed one follower down, and reports pooled all affected matches. Once followers fail for free,
three cheap samples would hide each takeover. Checks that are written with a protocol tend to share its errors, so these came first, and ran on the old one.

## Simulator

| Question | Choice | Rejected |
|---|---|---|
| What does P1 require of four members? | Two processes have produced each released byte | That three hold the log entry: only a replica can say so, and the checks trust none. A lost entry shows as a fork or a gap after two crashes |
| Who is a member for P6? | What `match show` lists, spares included | Only the record. It has two members, so the check could not fail before the switch |
| How do old seeds keep their meaning? | A second profile extends the scenario of each seed from its own random sequence, and a scenario names its promises | New kinds in the one generator, which would change every seed |

Seeds 0 to 19,999 have the same totals as before. The profile `quorum` under the old promises failed 4 of 40,000 seeds: 26157 and 33202 put both members in one rack,
and 28472 and 34627 miss P5. Only 33202 declares zones, and there each is one rack. They were not investigated further, since that protocol is being replaced.

Under the new promises, the old protocol fails 619 of 10,000 seeds: 431 for P6, 182 for a late tick and 6 for P5.

Two first versions were wrong:

- A crashed spare left the listed members at once, so three simultaneous crashes counted as two among three members. It now stays listed until its primary notices.
- `NoLateTick` measured from the fault instead of from the previous update, and missed 5 of 10 pauses of the backup.

## Baseline of `bench quorum`

Two members and two spares, three etcd members, five failures each (two for damage), in the optimised `dev` profile. The 32 Intel Xeon cores
had a load average of 55 to 95 from other work, so the control's p99 was 39 to 79 ms and single maxima are noisy. Racks and zones had 9 hosts and
`--profile small --matches 60`; the others 6 hosts and `--matches 8 --players 8 --input-rate 250`. Times are in ms.

| Fault | Primary hit: p50, max | Only a follower: p50, max | Never resumed | Further lateness p99: updates, replies | Control p99 |
|---|---|---|---|---|---|
| `two-hosts` | infinite | 181, 205 | **20 of 40** | | 52 |
| `two-racks` | 188, infinite | 186, 214 | **10 of 300** | | 57 |
| `zone --zones 0` | 194, infinite | 189, 245 | **24 of 300** | | 45 |
| `zone` | 185, 226 | 186, 230 | 0 of 300 | | 52 |
| `follower-death` | | 77, 711 | 0 | | 59 |
| `follower-death-without-etcd`, 5 s | | **5,087, 5,135** | 0 | | 46 |
| `follower-pause` | | 71, 204 | 0 | 52, 38 | 52 |
| `follower-stalls` | | 54, 59 | 0 | 16, 16 | 49 |
| `follower-loss` | | 83, 128 | 0 | 38, 35 | 39 |
| `follower-starvation` | | 363, 609 | 0 | 542, 362 | 44 |
| `lossy-survivor` | 550, **2,008** | | 0 | | 76 |
| `primary-loss` | 323, 400 | | 0 | | 64 |
| `primary-starvation` | 251, 377 | | 0 | | 79 |
| `damaged-memory` | 37, 44 | 39, 57 | 0 | | 54 |
| The same, `--damaged-members 2` | 45, 57 | 40, 47 | 0 | | 52 |

One damaged member was repaired in all 16 matches. With two, the damage was copied to another process and remained after 60 s in **4 of 16**.

Every failure of several racks freezes for about 185 ms, whichever member is lost. The detector waits 100 ms longer when hosts of several racks are silent at once.

## What failed

- **Starvation by threads measured nothing.** With 16 and with 200 spinning threads on the core of a host, the longest gap was 45 ms. Each agent has its own
  session, and a kernel with autogroups divides a core among sessions first, so the threads starved only the bots. Each busy loop is now a process with its own session.
- **A lost match counted in every later round** as an unaffected match with an infinite freeze, because its stall has no end. A timeline now notes when its players left.
- **Replies of a game that drains its socket once a tick** have a p99 of 34 ms, which hid stalls of 20 ms. The scenarios for T8 default to `--io wake`.
