# JL4: floods of output leave gaps

**Found by** an independent test of stored data, run by a model.

**Symptom.** 16 matches that printed 40 MiB each at once left gaps in the copies of both hosts, on tmpfs. Where two gaps overlapped, the output was lost.

**Cause.** One thread hashed and wrote all streams, and slept 20 ms between its rounds. The shards filled the 64 MiB of buffers faster.

**Fix.** A stream with 1 MiB in its buffer is written at once by one of eight further threads. Ordinary output keeps its one batching thread, which costs 50 wake-ups a second for the whole host.

| Five alternating runs on two hosts, at a load of 70 to 80 on 32 cores | Gaps | Incomplete downloads |
|---|---|---|
| Before, release build | 10, 9, 7, 2, 0 | 1 of 80 |
| After, optimised debug build | 0, 0, 0, 0, 0 | 0 of 80 |

**Remains.** Output that exceeds the speed of all disks of a match by 64 MiB still has a gap, which a download names. Only a pause of the match could prevent that, and players must not wait for a disk.

**Test.** `a_flood_does_not_wait_for_the_writes_of_other_matches`.
