# Clocks that advance with computation

**Problem.** Inside a step, only fixed costs moved the clocks. A 30 Hz server that runs jobs until 5 ms have elapsed ran 2,711
jobs instead of 56 and fell below 4 Hz. A server that timed its own tick saw 0 ms. The backup runs a step at the same time as the
primary, from a record that was sent before it, so neither can use a time that the other has not got.

## Options

| Option | Commit | How a read gets its time |
|---|---|---|
| Fixed costs | `39055b7` | 200 ns a read |
| Sample at a count | `be3915d` | The 17th read of a step ends it, and the next record has the measured time. The limit rises while samples show nothing |
| Sample at every read | `5d37aa0` | Every read ends the step |
| One cost for all reads | `fc112c6` | The primary logs the mean CPU time between the reads of a thread; samples at a count as a fallback |
| An estimate for each segment | `34ef154` | The same, with a mean for each place in the program. **Chosen** |

Logging the primary's real values after the step was rejected on paper. The backup could start only when the primary has finished, which
adds the length of the tick to every update.

The server is in C, ticks at 30 Hz and sends one datagram a tick through `understudy proxy`, on a local cluster of two hosts. Latency is the
median time from the start of the tick to the client. CPU is that of both match processes, in percent of a core. Each cell gives the range of three
runs of 5 s, in which all options ran side by side. The figures are provisional: the 32-core VM had a load average of 5 to 70, which added about
5 ms to most of the later runs, and only `39055b7` was a release build.

| Jobs of 0.09 ms until 5 ms have elapsed | Ticks/s | Jobs | Steps a tick | Latency, ms | CPU |
|---|---|---|---|---|---|
| Native, one process | 30 | 46 to 56 | | 5.2 to 5.3 | 13 to 16 |
| Fixed costs | 3.5 to 3.8 | 2,711 | | | 181 to 190 |
| Sample at a count | 30 | 58 | 4 | 12.9 to 16.4 | 34 to 35 |
| Sample at every read | 30 | 52 to 54 | 57 | 17.7 to 18.8 | 33 to 38 |
| One cost for all reads | 30 | 52 to 55 | 1 | 6.4 to 12.3 | 31 to 33 |
| An estimate for each segment | 30 | 48 to 57 | 1 | 6.5 to 10.8 | 29 to 34 |

| One job of 4.6 ms, four reads a tick | The server measures, ms | Steps a tick | Latency, ms | CPU |
|---|---|---|---|---|
| Native, one process | 4.6 to 5.7 | | 4.8 to 6.0 | 14 to 15 |
| Fixed costs | 0.0 | 1 | 6.0 to 10.5 | 29 |
| Sample at a count | 0.0 | 1 | 6.0 to 10.9 | 29 to 30 |
| Sample at every read | 4.6 to 4.8 | 5 | 11.7 to 14.0 | 30 |
| One cost for all reads | 1.1 to 1.2 | 1 | 5.0 to 10.5 | 29 to 30 |
| An estimate for each segment | 4.5 to 4.9 | 1 | 6.0 to 11.6 | 29 to 30 |

| 200 jobs of 0.023 ms, a read after each | The server measures, ms | Steps a tick | Latency, ms | CPU |
|---|---|---|---|---|
| Native, one process | 4.7 to 5.5 | | 4.9 to 6.0 | 14 to 15 |
| Fixed costs | 0.04 | 1 | 6.3 to 11.6 | 29 |
| Sample at a count | 4.4 | 11 | 13.0 to 15.1 | 30 to 31 |
| Sample at every read | 5.1 to 5.4 | 200 | 17 to 143 | 36 to 56 |
| One cost for all reads | 4.9 to 5.1 | 1 | 6.7 to 12.2 | 31 to 32 |
| An estimate for each segment | 5.2 to 5.3 | 1 | 6.8 to 12.3 | 32 |

A sample costs little CPU, but in the quiet first run it doubled the latency of a tick. The likely reason is that log-ahead covers only steps
that usually have output, so the backup starts late. Only the chosen option both measures a tick and adds no step. Its price is about 2.5 µs for each read
of a heavy program, and under 30 bytes of log a second.

A light server, with 0.05 ms a tick, has its steps measured and its reads left alone. After its first 11 s, both processes used 0.95 to 1.02% of a core,
and 0.87 to 1.01% with the measurement compiled out. The release used 0.69 to 0.79%; the cause of that difference was not isolated from the build
profile and other changes.

## Decisions within the chosen option

| Decision | Reason |
|---|---|
| CPU time, not elapsed time | A pause of the host must stay invisible, and must not become an estimate |
| The median of three steps | With the latest value, one slow tick would put the clock of the next one ahead of real time |
| At most 30 ms of estimates a step | It bounds the effect of a wrong estimate. A server that holds 30 Hz stays below it |
| Estimates do not count towards the lead of 1 ms | Otherwise every charged read would end its step |
| A step ends after 4 ms of a thread that reads often, if there are others | Updates wait for the end of the step |
| A CPU clock gets samples until 32 were needless | Such a clock often times work that happens once |

## What failed

Servers in four languages timed a fixed job and then used a budget of 5 ms, natively and under `understudy check`. The table has the medians of 150 ticks in one run.

| | Job, native | Job, runtime | Jobs in the budget, native | The same, runtime |
|---|---|---|---|---|
| Node | 3.0 ms | 2.9 ms | 93 | 101 |
| Python asyncio | 3.3 ms | 3.5 ms | 49 | 46 |
| Go | 4.3 ms | 4.4 ms | 55 | 51 |
| Java | 4.9 ms | 4.9 ms | 51 | 50 |

- The first key held the stack pointers of two reads. Go reads the clock at the same two depths for every caller, so the job shared a key with the first
  round of the loop, and measured 2.2 ms. All reads after the 32nd shared a key too, and the loop ran 140 jobs. Keys now hold three stack
  pointers, and reads that are far apart keep their own keys.
- Node reads the clock so often at its start that the limit on reads was high when its budget loop first ran, and that tick took 100 to 190 ms. A loop now gets
  one sample when it is new, and the longest step is 9 ms.

**What remains wrong.** An estimate is the recent past. One slow tick is measured as an ordinary one, and a lasting change shows after two ticks.

## Reporting an overload

The clocks of a server that needs more than a core no longer fall behind, since its work is on them. Clock lag alone would therefore miss it, and the report
uses the CPU time of the steps too. A failover also loses time, so lag counts only in three consecutive windows. Only a match in trouble writes to the arbiter,
normally once in 30 s.
