# The freeze of unaffected matches in the fleets

T5 was 195 to 235 ms on 900 hosts, and 46 ms on one idle machine. The statistic is the longest gap of each match in a window of 5 to 12 s, so it also measures every stall
of the machines. The report now has a control row: the same windows before the first fault.

| Recording | Unaffected: p50, p99 in ms | Without a fault |
|---|---|---|
| 900 hosts of one core | 59, 225 | 54, 219 |
| 100 hosts of one core | 73, 216 | 78, 141 |

The rest is from the 8,859 matches of the 900 hosts that never changed their epoch. The recording keeps the longest gap of each 5 s, so counts are lower bounds.

- **By time.** Before any fault, p99 was 142 to 174 ms in windows of 5 s, and 172 to 219 ms in windows of 10 s. In the 10 s after the two rack failures it was 229 and 209 ms.
- **By machine.** Of 7,526 gaps above 100 ms, 81% ended within 40 ms of at least three others that share a host, and 6% with at least 19 others of their load machine.
  The 45 hosts with the most such gaps in the first 25 s had 40% of those after the first failure. So single hosts stall, and mostly the same ones.
- **Recovery adds some.** From 0.3 to 1.3 s after the rack failures, 15 and 10 hosts had ten or more long gaps, against about 3 in other seconds. Six of the 25 received no new member.
  On 100 hosts a rack is 5% of the fleet instead of 2%, and the second failure gave 260 ms, which no window without a fault reached.

So those hosts missed T5 without any failure, and the runs cannot show whether recovery alone meets it. The data does not say why a host stalls. The agent, the matches and the
network tunnel shared one core, and 50 starts a second ran throughout, so neither the hypervisor nor our own work is excluded. The recordings of the 400 hosts were not analysed.
