# Time slices

## Problem

Threads switched only at syscalls, so a thread that computed kept the tick waiting. Minetest fell from 27 to 6 ticks a second while it generated
terrain, and Godot froze for 150 to 200 ms at each navigation bake. Both were fine natively on one core. After 1 s the CPU timer preempted the
thread at a point that no other replica reached, which cost a new backup and the rest of the recording. Since any switch under a spinlock could
end that way, about 1,800 lines guessed which value of a lock is free, and six known bugs were programs for which they guessed wrongly.

## Options

These are from standalone prototypes: run time over native, medians of 40 paired runs on a Xeon VM.

| Workload | State matching | Logged yield points | Translator |
|---|---|---|---|
| zlib, xz, qsort, A* | 1.05 to 1.25 | 0.96 to 1.16 | 1.07 to 1.46 |
| Byte sum | No site to patch | No site to patch | 1.7 to 2.0 |
| Go | 1.06 | 1.02 | 1.46 |
| CPython | 0.99 to 1.10 | 1.00 to 1.03 | 1.63 to 1.78 |
| Node | 1.04 to 1.40 | 0.99 to 1.19 | 1.12 to 1.29 |
| Java | 1.08 to 1.33 | 0.99 to 1.22 | 1.03 to 1.22 |

- **State matching** stops the primary anywhere, and the backup at the same registers. Up to 83% of the stops of CPython were ambiguous, and 4.9% of Go's even with vector
  registers and stack. The backup must also trail the primary, which adds the step to the commit latency.
- **Logged yield points** are patched in at an agreed stop, so a new loop runs to its end: gaps of 15 to 71 ms, and a new counting spin never ends. A JIT moves and reads patched code.
- **A translator** that counts branches needs no message inside the step. It is the slowest, and the only one that is exact. It was chosen.

## Exactness

The prototype had equal traces for C, CPython and one Node job, but not for five other Node and Java jobs. Their helper threads were the suspect, and that was right:
inside the runtime, where every thread is scheduled by the log, all five languages were exact in the first run.

One decision made that cheap to test: translated code has exactly the effects of native code. So a process can translate *every* thread, stop it at random counts and flush its
cache at random, and must still reach the memory and registers of a normal one. Every conformance program and server now replays in such processes, alternating with normal
ones through snapshots. A hash of the registers at each slice end is part of the compared state.

The prototype was not transparent, so these parts differ from it:

| Prototype | Now | Why |
|---|---|---|
| Counts at the target, with `dec` if the flags are dead there | Counts before the branch. `dec` only directly before a comparison of registers, which the stop path repeats. Otherwise `lea` and `jrcxz` | A stop or a fault showed clobbered flags |
| A return pushes a host address on the guest stack | It points `rsp` at the table, and `ret` pops that | No write to guest memory |
| Counts calls | Counts returns | A retpoline loop has no other backward transfer |
| Counts only branches | Also atomic instructions | In a rotated polling loop every branch is under the lock |
| No faults in rewritten code | Restores the scratch register, and single-steps the original | The host then builds the exact fault, and a write to the running block needs no special case |
| Protects every writable code page | Not aliases or pages that change often, whose blocks compare their bytes | A write through an alias does not fault |

An instruction that is not translated is never cached. Otherwise a block that ended at an unmapped page would step over a counted instruction once that page was mapped, and a fresh block would count it.

## Cost

docs/runtime.md has the table. Jobs take 1.4 (Node, Java), 1.75 (C), 2.1 (Go) and 2.8 (CPython) times as long as natively, on a machine whose sibling hyperthreads were all busy.
That misses the aim of 1.5, and of 2 for CPython, and is worse than the prototype. How much of it is the load was not separated. A call with its return has about 25 more instructions, an
indirect jump 15, and the counter is a dependency chain through memory. Untried: a counter in a register for loops of one block, a base register that stays borrowed across RIP-relative
operands, trampolines beside their calls, and an inline comparison before the jump table.

At the player of a local cluster with four hosts, three runs each under a load average of 35 to 80, for a Rust server on rayon:

| Work | Before | Now | Native, one core |
|---|---|---|---|
| A background job of 2.7 s every 4 s | 20 to 21 Hz, gaps of 1,146 to 1,210 ms, 2 backups replaced in 9 s | 30 Hz, gaps of 46 to 50 ms, none replaced | 30 Hz, 40 to 43 ms |
| A parallel loop of 53 ms in each tick | 18.4 to 19.1 Hz | 14.4 to 15.6 Hz | |
| A parallel loop of 4 ms in each tick | 3.8 to 4.0 ms | 5.4 to 5.7 ms | |

So a tick that waits for its workers pays for their translation. They could be made native like a tick thread that runs alone. But engines give background jobs to the same pool, and each would then stall the tick.

Redis with two I/O threads serves 20,000 requests in 3.6 to 4.9 s instead of 24 s; natively on one core it takes 3 s. Node starts in 1.8 s instead of 0.8 s on that cluster, since all its start-up is translated.

## What failed

- **Probing for spins as the CPU timer does.** Its last probe has 16,384 single steps, which gave a tick gap of 70 ms.
- **A probe whenever the registers repeat.** A single step costs up to 20 µs in a loaded VM. The rayon loop counts in a caller's frame, so half of its CPU went into probes: 75% of a core
  instead of 37%, and 8 Hz instead of 18. Comparing 2 KiB of stack, with a backoff after a probe that finds nothing, gave 51% and 15 Hz.
- **Blaming the steps for that.** Letting up to eight slices share a step when no thread waits, by itself, gave 7.9 to 9.7 Hz instead of 7.6 to 8.4. It stayed, since it saves a third of the steps of a background job.
- **Remembering one cycle for each thread.** Two pollers alternate between their loop and their wait for each other, and were probed again each time: 29 s of CPU for 0.3 s of virtual time.
  A thread now keeps the states of all its cycles since it began to poll, and is checked against them within its slice.
- **Ending the step with a timer at the current time**, as other interruptions do. This was not built: the time between steps would never reach the clock, and a match with a job never idles to make it up.
  The status names the real next timer and says that slices are unfinished.

A polling thread now costs about 1,000 steps a second, where the phases suspended it. In exchange nothing guesses at locks. A handoff no longer needs a bound on the interval of its wake-ups,
so a worker that is woken under a spinlock finds it taken a few times, until the backoff of handoffs has grown.

## The time of other threads

A tick that timed a parallel loop measured 0.01 to 0.03 ms of 70 ms. Each run of a worker was charged the mean of all runs with its key, and a worker yields at one site after a job and 32 more times while idle.

| Change | Measured over CPU time, with 1 and 4 workers, for a loop of 5 ms |
|---|---|
| Slices alone, which sample real time. They fix the loop of 60 ms: 1.00 and 1.02 | 0.74; not run |
| Keys with the index of the switch, and whether the thread woke another | 0.96 and 0.71. A handoff in every fourth tick gave the job the key of an idle run |
| One estimate for all the switches between two clock reads (kept) | 0.92 and 0.94; 0.89 with 16. The rest is idle rounds after the read |

## Long copies

At first a `rep movs` counted as no branch. An independent test ran two threads that fill and copy 16 MiB in a loop: their first slice would have taken minutes, and the match sent no tick.
Charging rcx once before the instruction was rejected, since a write to a watched page interrupts it only on the hosts that have translated that page, and they would charge the rest again.
Each iteration that begins with a multiple of 4,096 in rcx now counts. A shorter repetition costs six more instructions, and a longer one two exits from the cache.
At 32 branches for 4 KiB, the first slice faulted 32 MiB in and gave tick gaps of 45 to 46 ms, so the charge is 128.

## Left

- A slice is a count, not a time. A loop with a huge body prolongs it until the count is calibrated.
- [Native threads](native-threads.md) has the later rules for who gets slices, for syscalls and for recordings.
- [Calls and returns](translated-calls.md) no longer use trampolines.
- [Cheaper counts](translated-counts.md) and [the order of threads](tick-priority.md) came later.
