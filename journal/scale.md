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
