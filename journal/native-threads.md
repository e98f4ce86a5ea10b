# Which threads run natively

## Problem

With [time slices](time-slices.md), any thread became native after 10 s of short runs. A native run cannot be stopped at a point that another replica reaches, which left two bugs:

- **TS1.** A worker that polls its queue, or takes small tasks, became native. Its first long job then stalled the tick until it ended, or for 1 s. Engines bake a path or collect garbage minutes after their start, so this is the usual case.
- **R15.** After 1 s the CPU timer preempts a native thread, at a point that is not in the log. The recording may end there.

## Options for the first long job

Past runs do not predict the next one, so every rule that learns from them fails once. The missing rule is that **a thread may be native only if a long run of it would delay the tick on Linux too**.

| Option | Result |
|---|---|
| Translate every thread of a threaded program | Exact and simplest, but each tick of Node, Java or Python would take 1.2 to 2.8 times as long |
| Run natively only in the code pages that short runs have used | Not built. An interpreter, a JIT, or one function with more data runs a long job in known pages |
| Roll a long native run back, and repeat it translated | Not built. It needs write tracking in every run, and a native run has no count that says whether it was within its slice |
| Stop every replica by its timer, and let the followers run on to a state that the primary logs | Not built. It is state matching, with its ambiguous stops, and a snapshot or takeover between the two steps has no common state |
| **Only the threads of the tick are native** | Chosen. Other threads pay for translation in proportion to their work, which is little while their runs are short |

The last sender of an update was the tick thread before. That is wrong for a simulation thread that wakes a network thread, for two threads of a pool that take turns, and for a thread that
answers 2,000 inputs a second beside a tick of 30 Hz. So a tick now belongs to its sender and to the thread whose timeout began the chain of wake-ups, and a thread needs 44 of the last 64.
Of two origins the later one counts: otherwise a tick of CPython would belong to the job from which it takes the GIL.

Go runs any goroutine on the thread of the tick, and preempts it with `SIGURG`. So a program that handles that signal has no native thread. A pool whose one thread runs nearly all ticks, and then takes a long job, still stalls once.

At the player of a cluster with two hosts, one run each under a load average of about 85. The worker wakes 30 to 100 times a second, and gets its first job after 25 s:

| Server | Longest gap: before | Now | CPU of the primary for an idle tick: before | Now |
|---|---|---|---|---|
| C | 1,251 ms | 44 ms | 219 µs | 234 µs |
| CPython | 1,397 ms | 49 ms | 410 µs | 492 µs |
| Go | 186 ms | 101 ms | 236 µs | 266 µs |
| Node | 143 ms | 62 ms | 688 µs | 736 µs |

So short runs are not free: they cost 15 to 80 µs a tick more. A later slice of a run is also shortened to end near the next timer, for the 10 ms sleeps of Go's monitor thread.
Go's gaps were 57 to 67 ms without that and 49 to 62 ms with it, under different loads, so its gain is not established.

## Options for recordings

| Option | Result |
|---|---|
| Log a snapshot after the preemption | Not built. One can exceed the quota of 512 MiB, and every member would have to store it at the same step |
| Log the registers and a hash of the memory, and let the replay search for that state | Not built. A spin that counts in memory repeats its registers a billion times in that second, so the search has no bound |
| Never preempt a native thread | A tick that counts its retries while it waits for a sleeping thread would hang the match |
| **A recorded match has no native thread that could be preempted** | Chosen. One event in step 1 says so, and the format of recordings is unchanged. The tick of a recorded server with threads pays for translation |

## Time in syscalls

A call counts as 64 branches and one for each 8 bytes. The bytes come from its result, since what the runtime copies can depend on the resident pages of the host. Gaps beside a loop of reads of 1 MiB from `/dev/urandom`:

| Change | Longest gap |
|---|---|
| A branch for 32 bytes, as in long copies | 1,432 ms, the whole job. The probe for a spin at the end of the slice met the next syscall, and so let the thread run on, every time |
| One probe in each slice | 74 ms. The first two slices are not calibrated, and read 9 MiB each |
| A branch for 8 bytes | Under 45 ms |

`munmap` and `madvise` count their length, which stands for the page faults that have filled it. Without a bound, the exit of each thread ended a slice, since glibc frees 8 MiB of untouched stack.

## Hangs and overload

A slice is **background** work if the thread that began the latest tick waits for a time or a descriptor. Such a slice restarts the hang timeout, and does not count towards saturation.
A worker for which the tick waits without a timeout is still a hang, and a parallel tick that fills the core is still saturation.

## Missed

- **The cost of translation** is unchanged. On an idle machine it is the same as on a loaded one, so the load was a wrong guess. The counter is a chain through memory: on this Xeon VM, `dec` of a RIP-relative
  operand takes 2.95 ns, and 1.85 ns with an absolute address or a base register; load, `lea` and store take 2.5 to 2.9 ns in every form. No form was forwarded without latency, so a tight loop needs the counter in a register.
  An indirect call with its return also takes six or seven jumps where native code takes two. Neither was changed.
- **Minetest 5.6**, with four clients that fly at 40 nodes a second through a new world, has 20.1 to 21.2 ticks a second on a cluster, and 25.5 to 27.1 natively on one core, under a load average of 47 to 92.
  It had 20.4 to 22.3 before these rules. It generated about half as many chunks as natively. Its tick probably waits for the lock of the slower generator thread; that was not traced.
