# Calls and returns in translated code

## Problem

A Java server took twice the CPU time of release 0.2.0 for its first 40 s, while its JIT compiler works in [translated threads](native-threads.md).
Of its samples, 70% were in translated code, 20% in the runtime and 8% in the kernel. The translated code had 15 MB, and 24,790 samples fell on 17,338 addresses: it is cold, not hot.
A call took 88 bytes and a return 69. Each call touched a trampoline, a literal and a line of a table of 512 KiB, and about an eighth of the samples in translated code were on the instruction after a `ret`.

## Method

Each variant ran `Server.java` with 8 players on two hosts, side by side with the others, three times. The machine was a 32-core Xeon VM at a load average of 60 to 110.
The figure is the mean CPU time of one process for a tick, over the first 30 s. The three jobs run in a second thread, and their figures are medians in seconds.

| Variant | Java, µs | `qsort` | Recursive `fib(40)` | CPython |
|---|---|---|---|---|
| Release 0.2.0, without translation | 1,550 | | | |
| Before | 3,150 | 1.83 | 2.20 | 1.89 |
| A. The trampoline pops the host's return address into the table, as one 8-byte store | 3,130 | 1.79 | 2.05 | 1.99 |
| B. The target of a forward jump starts a block within the same translation | 3,040 | 1.75 | 2.16 | 2.23 |
| A and B | 3,080 | 1.87 | 2.11 | 2.02 |
| A and B, with the code cache in huge pages | 2,860 | 1.72 | 2.16 | 1.86 |
| **B, and a shadow stack with shared prologues and one return routine** | **2,900** | 1.80 | **2.75** | 2.09 |

The runs of one variant differ by up to 6% for Java, and by up to 12% for the jobs. In three earlier pairs the chosen variant had 3.03 to 3.20 s against 3.15 to 3.27 s over 40 s, and CPython 1.69 to 1.87 s against 1.80 to 1.98 s.
So CPython is unchanged within the noise, and Java gains 8% over 30 s and 4% over 40 s.

## Decision

The shadow stack stays: a call has 37 bytes and a return 15, and the code shrinks from 15 to 11.5 MB. Servers resemble the compiler more than they resemble `fib`.
**A loop of nothing but short calls is 25% slower**, probably because rcx and r11 now pass through memory twice for each call, at about 2.5 ns each time.

Huge pages gain 7% more, and were not taken. With the usual `defrag` setting, the fault that takes one may compact memory, in a step that a tick waits for.

The counts are unchanged. Recordings of Java, Node, CPython and C that the earlier translator had written replay on this one.

## Wrong guesses

- **A store of 4 bytes cannot be forwarded to the `ret` that loads 8.** That is true, and A removes it for no gain. The samples after the `ret` were misses.
- **Functions are aligned, so the low 16 bits make long chains in the jump table.** The 8,426 targets used 6,786 entries, and the later comparisons of a chain had 2% of the samples.

## What stands in the way

**The regression remains: Java takes 1.9 times the release for its first 40 s**, against 2.05. The shares of the samples in translated code are now:

| Part | Share |
|---|---|
| The first comparison after an indirect jump or call, which waits for a table entry and then for its own line | 13% |
| Counting the backward jumps | About 15% |
| The return routine, the prologues and the continuations | About 18% |

Translating takes another 10% of the process. Without all four, the ratio would be an estimated 1.2, but an exact count needs the second, and the code is cold whatever its form.
Only native threads remove the cost, and a compilation of 50 ms would then delay the tick. Inline caches for indirect calls and a counter in a register are untried; each has a bound of a tenth.

## Calls without the return predictor

A profile of the Go job had a fifth of its samples in the return routine alone. Each variant then replayed one recording of each job, with the
[method of the counts](translated-counts.md#method). The figures are CPU times over the shadow stack, from two runs each.

| Variant | CPython | Go | `qsort` | Java | Node |
|---|---|---|---|---|---|
| **A call is `push` and `jmp`, and a return an indirect jump** | 0.95 | 0.82 | 0.86 | 1.09 | 1.04 |
| **The same, with `pop` and shorter comparisons for addresses below 2 GiB** | 0.92 | 0.79 | 0.85 | 1.07 | 1.03 |
| That, with the code after a call translated at once | 0.92 | 0.84 | 0.91 | 1.10 | 1.06 |
| That, with a 64-bit address pushed as two halves | 0.91 | 0.80 | 0.89 | 1.10 | 1.04 |
| A shadow entry for each value of `sp`, without a pointer | 1.02 | 1.00 | 1.07 | 1.00 | 1.02 |
| The same, compared in the continuation | 1.00 | 0.95 | 1.06 | 1.00 | 1.01 |
| A host `ret` through a table by return address | 1.09 | Crashed | 1.69 | Crashed | Crashed |

The last variant had a bug, and a call that is translated twice has only one entry, so half of its returns were probably mispredicted. These variants were throwaway patches, and are not kept.

**Both forms stay.** A call with its return has 13 instructions instead of 36, which wins while the indirect predictor holds the returns. Go, CPython and `qsort` have 0.5 MB of translated code or less; Java and Node have 7 to 13 MB.
So a cache begins with jumps, and is flushed once at 2 MiB to use the shadow stack. Mixing both in one cache would unbalance the return predictor. No program between 0.5 and 7 MB was measured, and no Intel CPU.

The wrong guess was that the pointer of the shadow stack is slow as a chain through memory. Removing it gained nothing: on a core whose sibling is busy, the number of instructions decides.

A review of the shadow stack found no bug. An entry is used only for its own address and leads to a link, so signals, `longjmp`, exceptions, coroutines and recursion beyond its 4,096 entries cost only lookups, and a restore starts with an empty cache.
The stress mode draws the form at each flush, so every conformance program runs in both.
