# Counting in translated code

## Problem

Background jobs took up to 2.8 times their native time, against an aim of 1.5, or 2 for CPython. CPython has a counted instruction every 3 ns: each dispatch, each return, and each jump to the cold part of
a function, which lies at a lower address. The set of counted instructions could not change, since recordings depend on it.

## Method

One recording of each job was replayed by all variants at the same time on one core, so that they met the same noise, and that on two or three cores. The figures are CPU times of the process.
The machine was a 32-core AMD EPYC VM (Zen 5) at a load average of 100 to 240, without performance counters. **No Intel CPU was measured.**

The old translator, the new one and its stress mode reach equal snapshots, with the hash of all slice ends, from recordings of C++, CPython, Go, Java and Node.

## Options

| Change | Gain by itself |
|---|---|
| **An early count:** `dec` and `js` before the last instruction that overwrites the flags, or between two copies of a comparison with memory. Blocks continue after a counted jump, and the stop paths are out of line | 1 to 2% for CPython. The others lost up to 6%, in a build that lacked the link-time optimization of its baseline |
| No count at all, as a bound | 19% for CPython, 6% for Go and `qsort` |
| 16 counters by the address of the instruction, never refilled, as a bound | 13% for CPython, up to 10% for Go, none for `qsort` |
| 16 counters, which the runtime refills by their recent use | None. An exit takes about 150 ns, and a slice of CPython had an estimated 250 |
| The same with 4 counters | 4% for CPython, 1% for Go |
| **16 counters, refilled within the cache, with one run for the probe at a slice end** | 11% for CPython, 6% for Go, up to 2% for Java and Node; `qsort` loses 2% |
| `loop` instead of `jrcxz` and `jmp` in a comparison, which takes no branch | 1 to 3%. Not taken, since it has many micro-operations on Intel |
| **[Calls as jumps](translated-calls.md#calls-without-the-return-predictor)** | 8% for CPython, 21% for Go, 15% for `qsort` |
| **A relative load uses its destination as the base** | One instruction of four; not measured by itself |

Together, in nine live jobs side by side with the old runtime: CPython takes 0.71 of its time, Go 0.73, `qsort` and C++ 0.84, Rust 0.94, Node 0.98 and Java 0.99.

- **An exhausted early count** is not yet at its instruction. The runtime puts a breakpoint there and resumes, so no block needs a second copy. A fault or a tick in between returns the count.
- **A refill** divides the sum equally, so each one follows the use of a sixteenth, and a slice has at most about 170. That needs no state, and no exit.
- **The probe for a spin** stopped at each of 64 counted instructions, with up to three exits each. Only a stop at the first address can repeat the state, so the refill routine now compares the address. The thread ends at the same point.

## Wrong guesses

- **Taken branches around the stop paths are the cost.** Removing them gained nothing. The early counts stay since they are shorter, and were not measured again after the other changes.
- **Zen 5 forwards a counter in memory without latency.** It does in a loop of one instruction, at 0.34 ns. Among hundreds of instructions that share the counter it evidently does not.

## What stands in the way

- **Java takes 1.6 to 2.0 times its native time.** Its hottest compiled loops wait for memory, as natively. The rest is spread over 11 MB of cold code, and a quarter of the first job is in the runtime and the kernel, with no function above 2%.
  Inline caches for indirect calls and huge pages for the cache remain untried and untaken; together they are bounded by about a sixth.
- **A loop with one counted instruction** still has one counter. That is free on Zen 5, and cost 1.7 to 2.0 times on a Xeon. Unrolling it over several counters would fix that, and could not be measured here.
- **A counter in a register** could gain at most the rest of the bound, about 7% for CPython. It must take the register from the guest, and Java's compiler uses r10 and r11 most. It was not built.
