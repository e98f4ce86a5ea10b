# Keeping the spare through migrations and races

Old is 4d6e12a and new is 2e27f3a. Builds are without LTO, on 4 to 8 cores of a loaded 32-core VM.

## A freeze of 3.8 s on slow links

The command is that of the last paragraph of [failover-cpu.md](failover-cpu.md). The guess there, a spare lost to handshake timeouts, was wrong.
Fifty runs of the old commit broke P5 once, with 3,372 ms, and that match had no failed pass. The rebalancer was moving it to a host that
was not its spare, and the leaving member died during the precopy. The survivor finished that paced pass of 128 MiB, and reported a migration.

The logs showed four more ways to lose the benefit of a spare:

| Defect | Change | Evidence by itself |
|---|---|---|
| A precopy continued after the other member had failed | It is cancelled, and the spare is seeded | `match migrate --to` of a `large` match, then SIGSTOP to the leaving host, without a link limit: 1,543 ms before, 156 ms after |
| A migration to a dead host was retried every 50 ms for up to 60 s, and blocked all staging | Staging continues while the target is unavailable | A simulated crash 15 s later broke P5 before |
| A migration that consumed the spare restaged from nothing | The host that was left is a former host | A simulated crash 1 s later broke P5 before, and freezes for under 500 ms |
| Starts and precopies had the marks of seeding, and `pfifo_fast` sent no packet of staging beside them. This caused the handshake timeouts | They have the marks of staging | 48 timeouts in 10 of 50 runs before; none in 28 runs after |
| The first refresh came 4 s after the end of a first pass, however long that took | The 4 s count from its request | Not separated from the marks |

Starts keep their seeding links and change only the marks. A staging link has a send buffer of 128 KiB, which would bound a start on a long path.

Twelve runs of each, side by side on the same four cores:

| | Old | New |
|---|---|---|
| Longest freeze of a run in ms: least, median, greatest | 324, 957, 2,893 | 315, 704, 949 |
| Delta of the 256 MiB match in MB | 28 to 53 | 19 to 21 |
| Staged again in s | 6.1 to 12.7 | 5.5 to 13.0 |

Sixteen other runs, of all changes but the one for dead targets, had up to 1,818 ms at a load average of up to 160. T3 is still missed at
this link rate: 20 MB take 440 ms.

## Races of both members

The later seeding displaced the earlier at once, which excluded the host and started a whole snapshot elsewhere. It learned of its loss
only from its next read, up to 500 ms later. If the later member then crashed, the simulator broke P5. A seeding that arrived after the
spare had become a candidate sent a whole snapshot too.

Now the first keeps the spare while it advances, and the second waits until it is refused as stale. A retry alone was not built: both
members would displace each other, and repeat their deltas. The wait is bounded, since the first may be paused or cut off. So a displaced
member retries once, and a second failure excludes the host, which rules out a livelock. The retry ignores the reason, because 47 of 50
displaced senders saw only a reset or a broken pipe.

`bench faults --kinds host-pause,pair-partition,one-way-partition --faults 9 --link-rate 840 --profile full --players 2 --input-rate 60 --matches 16`,
seeds 1 to 3:

| | Old | New |
|---|---|---|
| Displaced seedings | 20, 20, 10 | 0, 0, 0 |
| Refused as stale before any page | 0, 0, 0 | 9, 7, 13 |
| Longest seeding after detection in ms | 283, 164, 261 | 321, 180, 178 |

The freeze did not improve measurably. It follows the placement: in the worst new run, 13 seedings shared the link of one host. In the
simulator, with 64 KiB of changes, a race sends 0.25 MiB instead of 10 MiB, and the loser retires within 30 ms instead of about 300 ms.

The price is a wait of up to 150 ms if the first member dies during its seeding, and of up to 300 ms if it dies before its claim.

## Not solved

- A member that dies or loses the arbiter after its candidate has started has consumed the spare. The other sends a whole snapshot.
- A precopy continues after a failure if the match has no staged spare and the target is not the host of the spare.
- The spare is not refreshed during a precopy by the primary, nor while a live named target keeps refusing.

## T2

A profile of a failover of 48 `full` matches on four cores was flat: no symbol had 3%. `process_vm_writev` takes a write-protection fault
on pages of the spare, which I estimate at 3% of all samples. That is far below the spread between runs, so nothing was changed.
