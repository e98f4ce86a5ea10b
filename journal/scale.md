# Scale on real machines

## 40 hosts, 6,000 matches (`5be7355`)

Forty 6-core hosts in 20 racks, three etcd members, twelve load machines. Each host had 150 primaries with the memory of `full`
and the traffic of `small`. The figures are in `docs/performance.md`. Every promise held, and T4 and T5 were missed.

- The hosts were saturated. One that was sampled during the start had 20% idle CPU: the agent took 0.9 cores, the network tunnel
  0.55 and a process of the virtual machine 0.7. In play the slowest match ran 16 ticks a second, and an input took 101 ms at the
  median. So the run does not separate the product from the machines. 310 reconfigurations had no fault, most of them during the start.
- My script restarted each failed agent 0.5 s after killing it, and the ports were still bound. The hosts stayed down, so the
  fleet had lost 11 of 40 by the last failure, and the freeze grew from rack to rack.
- Starting 6,000 matches took about 220 s. It moves 64 MiB a match.
- Placement kept primaries between 143 and 152 a host.
- Each load machine wrote a recording of 108 MB, since saturated hosts make most gaps long enough to be recorded. At 60,000 matches
  that format needs to shrink first.

I did not go on to 400 hosts. This step has not passed, and the budget allows each big run once. Before the next attempt: give a
host 8 cores or use real `small` matches, measure idle cost per replica (300 replicas at 30 Hz are 9,000 wake-ups a second), start
the agents staggered or test the resend collapse that `simulator.md` suspects, and wait for the ports before a restart.

## One host of 300 among 24 partners (`1a84de7`)

Each 2-core partner sent and received about 25 MiB at once. Seeding took 280 ms after detection at the median, which is about
75 MiB/s, the rate of those links. Fewer bytes (sub-page deltas) or faster links are the only way to 300 ms there.

## What a `small` match costs on these VMs (`8a4e533`)

Fifty primaries and fifty backups with one player took 1.15 cores, which is 770 microseconds a tick, and 150 saturated three cores. The tunnel
took 40 microseconds a packet. A host of the big run can have four cores at most, so the cost had to halve: see `tick-groups.md` and `step-cost.md`.

Saturated hosts reconfigured 600 times in 90 s. I suspected the per-match deadlines. A tenfold overload on one machine gave no false
reconfiguration, which pointed to heartbeats that wait in the starved tunnel process. Match processes now have a lower priority, and the log
names the evidence of each reconfiguration. On one-core hosts the heartbeats to 39 partners were the largest cost, so their interval now follows
`failure_timeout`.

My first rehearsal injected all its faults at once, because a `>` in an awk expression redirected the delay. Three racks and a host stopped together,
and 28 matches that had both members there were reported as lost, as designed.

## 40 hosts again: spares that had expired (`e9f7b93`)

With 8 cores a host, P5 failed 48 times, with up to 6.7 s, and a failover seeded 9 MiB on average instead of 2. Each host reported 150 staged
primaries and held 105 spares. A staging chunk yielded 300 ms to any seeding, starts are seedings, and refreshes ranked below first passes. So a
host sent 13 chunks a second, spares expired after 48 s, and a refresh of an expired spare was a whole pass that starved the next one. The primary
learns of an expiry only from that refresh. I stopped the churn to get a measurement at all; 125 spares a host were back when the faults began.

Now only seedings for which players wait make staging yield, and refreshes have their own turns. The same schedule, with the churn, then had no
violation and seeded 2.3 MiB. That run also had the return of former hosts (`f66fa47`), and 4 starts in flight per load machine instead of 8, so the
gains are not separated. Sixteen starts timed out in it. My explanation is that a match a few pages smaller than the others never got a turn, so
priorities are now rounded to a power of two. None of 60,000 `small` starts failed afterwards, which says little about `full`.

I counted the step as passed because the promises held and the pooled p99 was 996 ms. T5 was missed, and the run was too short to show T6 after a rack.

## 400 hosts, 60,000 matches (`95fe3d9`)

The figures are in `docs/performance.md`. No promise was violated in 2,264 match-hours. The run took 367 core-hours, 158 of them before the first command.

- **etcd bounds the freeze.** It wrote about 10,000 keys a second, and a rack failure caused about 22,000 writes: a claim, a status and a history for
  each match. The last two start 0.2 s after a claim, so they compete with the claims that still wait. Delaying them during a burst is the next thing to try.
- **A lost leader cost 0.7 s once and 1.7 s once,** where an election takes 0.3 s. The second time the new leader used 4.5 cores for a second and wrote
  almost nothing. I do not know on what. One guess is TLS handshakes of 400 clients; another is that these VMs delay the first packet to a new peer.
- **Listing took 4 to 5 s** from a busy 2-core machine, against 1.6 to 2.0 s on one machine with many cores.
- **Balance is worse than simulated.** A few hosts stalled repeatedly during the start and were emptied by takeovers, one down to 31 primaries, but that
  does not explain 128 to 175 on the others. Starts prefer the cell of their entry agent, which is the suspect.
- In both-alive races the two members seed the same spare, the later displaces the earlier, and the earlier then excludes that host and sends a
  whole snapshot elsewhere. The 40-host logs have over 500 such failures. One retry on the same host was not tried.

These five points led to `arbiter-rack-loss.md`, `listing.md`, `cells-and-placement.md` and `keeping-the-spare.md`. The budget did not allow a
second run with 60,000 matches, so their gains at that size are not measured.

## 1,000 machines (`82bf203`)

900 hosts of one core carried 9,900 matches with no violation. The run took 243 core-hours, 166 of them before the first command, and left
about 100 s of play. I chose 11 matches a host and a `failure_timeout` of 300 ms from rehearsals, in which heartbeats at the default interval were
the largest cost of such a host. The median host then had half of its core idle and the busiest sampled one a fifth, so a few more matches
might have fitted. etcd was no bottleneck: a rack had only 450 claims.

**The listing after the run showed 680 matches as `lost` and 3,921 as `recovering`, while all of them played.** A few seconds later all were `protected`.
I first suspected an overloaded etcd, but its members used one core each. The stopped leader had resumed after 8 s, and its
`etcd_debugging_server_lease_expired_total` was 2,244: it had revoked leases that the new leader was renewing. That is etcd issue 15247, fixed in 3.4.31
and 3.5.13; Debian 12 has 3.4.23. A cluster of one cell never shows it, because heartbeats override a missing liveness record.

Nothing was stored, but `match remove` and `host remove` trust that state, and a matchmaker could have removed live matches. A newer etcd would not
suffice, since a cell that is cut off from etcd looks the same.

| Option | Verdict |
|---|---|
| Read the records again after one renewal interval | Every listing with a dead host would take 4 s |
| List the host as silent until two scans agree | Scans are 90 s apart at this size, and live matches would still be `recovering` |
| **Ask the agent itself (`d1993be`)** | The answer is right at once. A listing takes 0.5 s longer until the next scan confirms a real death |

On 100 hosts with the same schedule, the resumed leader expired 108 leases. A host listing at that instant had 3 hosts down, while the five of the failed
rack were restarting. Five more in the next 3.5 s had none, and every running match was `protected`.

Placement still believes a scan that falls into those seconds. Such an agent may form other cells until its next scan. I did not observe harm, and did not change it.

## One host of 300 again (`d1993be`)

The p99 fell from 914 ms to 577 to 622 ms, and the links still bound it. I scheduled four deaths at fixed times, too tightly: three came before half of the
matches had started. The budget then allowed one more, so there are three valid deaths instead of five. 997.6 of the 1,000 core-hours are spent.

In one of the early deaths, a survivor counted the host of a spare as failed 0.15 s into seeding, and sent a whole snapshot elsewhere, which took 2 s. The
likely cause is heartbeats that waited behind the seeding in the tunnel of the VM, which ignores packet marks. A larger match would have broken P5.
[false-verdicts-in-seeding.md](false-verdicts-in-seeding.md) has the reproduction and the fix.
