# The order of threads beside a job

## Problem

Java, Go and sometimes Node had tick gaps over 45 ms beside a job. A trace of every run before each such gap showed these causes:

| Cause | Seen in |
|---|---|
| Four workers of the collector were woken before the tick, and each used a slice first | Node |
| A woken tick waited for the rest of the slice of a thread, although that made syscalls | Java, Node |
| The tick waited for a collection, which alternated with the compiler | Java |
| A cold tick used up a short slice, and then queued behind all woken threads | Java |
| An update waited for the first slice of a thread that the tick had woken | Java |
| The scheduler of Go itself | Go |

## Options

Each variant ran three jobs in each of several processes, in alternation, on a 32-core AMD EPYC VM at a load average of 160 to 190. The figures are the gaps over 45 ms, and the range of the longest gap of a job.
The rules were measured in two groups, not singly.

| Variant | Node | Java | Go |
|---|---|---|---|
| Before, 5 processes | 22 of 1,800; 41 to 51 ms | 10 of 1,656; 40 to 61 ms | 23 of 1,040; 43 to 63 ms |
| A woken tick thread runs first, the least busy thread runs next, and an update does not wait for a busy thread | 0 of 1,725; 37 to 44 ms | 13 of 1,837; 39 to 60 ms | 20 of 963; 42 to 62 ms |
| Before, 8 processes | 13 of 2,573; 41 to 52 ms | 11 of 2,737; 39 to 61 ms | |
| **Those rules; the tick keeps its priority for two slices, and an update waits for no other thread** | 0 of 2,387; 36 to 41 ms | 6 of 2,829; 37 to 57 ms | |

The rules apply only within 64 ms of a slice end, so a server whose runs are all short keeps its order, at the cost of one comparison. A tick that computes all the time is as busy as a job, and shares the core equally.
They change the order of threads on machine version 4 before its release. The stored recordings have one busy thread, and replay.

## What stands in the way

- **Java** stops all threads for a collection. The first ones take up to 22 ms, of which up to 6 are translation. Later ones take about 7 ms.
- **Go** runs all goroutines on one thread at a time if it sees one CPU, and preempts one in every second round of its monitor, which sleeps for 10 ms. Gaps of 41, 51 and 61 ms follow, natively too: in 20 native jobs the longest was 45 to 63 ms.
  The guess that translation causes them was wrong; a quarter less time for the job changed nothing.
- **With `GOMAXPROCS=2`** the tick has its own thread, and the longest gaps of 12 jobs were 34 to 37 ms, with no slower job. It is not the default, since every program would see the variable, and its cost for an idle server was not measured.
- **A slice is a count.** One slice of Java's compiler, in cold code with a high count, took over 30 ms in one of twelve jobs. The calibration ignores slices that span steps.

## Minetest

`scripts/measure_minetest.py` has its own clients, so its figures do not compare with the earlier 80%. With it, the earlier runtime already had 24.2 to 24.8 ticks a second, against 26.5 to 26.9 natively.
Side by side under more load, the earlier one had 23.6 to 23.9 with a p99 gap of 287 to 489 ms, and the new one 24.4 to 24.8 with 149 to 241 ms. Both generated 81 to 89 chunks, where a native server generated 175 to 257 on a core that was mostly free.
A replica ran for 70% of the time and waited for a core for the rest, so a quiet machine would have to tell how much of that is translation.
