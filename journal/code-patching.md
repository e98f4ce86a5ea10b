# Making interception cheap

**Problem.** A trapped syscall costs ten times a native one. Worse, the hardware traps for `rdtsc` and `cpuid` are paid
on every context switch, whether or not the program executes either, because the host writes a control register each
time and the hypervisor intercepts that.

All figures are from `cargo bench -p understudy-runtime` on one core of a busy 32-core VM, three runs each. Each row
compares two paths of the same build, so it shows one change by itself.

| Change | Without | With |
|---|---|---|
| Patched `syscall` site | 1,576 to 1,751 ns | 227 to 247 ns |
| Clock read in the vDSO, against the same call through the gate | 263 to 269 ns | 11 to 12 ns |
| Hardware traps off, for one step | 34.6 to 35.8 µs | 6.4 to 7.3 µs |

A later run under other load was up to 1.8 times slower throughout, native calls by 1.3 times.

## Syscall sites

`syscall` has two bytes and a jump has five.

| Option | Verdict |
|---|---|
| Replace the `mov eax, N` before it | Needs decoding backwards, which is ambiguous, and `read` uses `xor eax, eax` |
| A two-byte call into page 0 | Needs `mmap_min_addr=0`, hence root, and overwrites the red zone |
| Move the following instructions, after searching for branches to them | The search cannot see computed branches or saved signal frames |
| Move them, and place the stub so that the displacement's last three bytes are invalid opcodes | Chosen. Whatever lands there traps and continues at the copy, so nothing needs to be searched |

Only the last was built. After startup of Go, Python, Node, Java and Redis, the sites that still trapped more than 33
times were `rt_sigreturn`, which is excluded because unwinders match its bytes, and `brk` in Node.

The gate's remaining cost is mostly `xrstor` and `xsaveopt`: about 45% of the samples of a `write` loop. Saving only the
SSE registers would need a runtime, C library included, that never touches AVX state, and one mistake would corrupt the
guest silently. It would gain about 0.1 µs a call, or 0.5 ms a second for a `full` match. Not built.

## `cpuid` and `rdtsc`

The traps can stay off only if no executable byte can run either instruction. The loader therefore scans each file for
their bytes and decodes up to each match: from the start of the function if the unwind tables give one, and otherwise
from 15 consecutive offsets, which must agree. A side effect is that files get the fixed `cpuid` table on hosts without
CPUID faulting too.

1. **The first version gained nothing.** A step took 21 to 27 µs, and `strace` showed the `rdtsc` trap on for every
   program that links glibc. Its decoder, yaxpeax-x86 2.2, rejects `kmovd`, so four matches in the AVX-512 string
   functions were doubtful, and one doubtful match turned the trap on.
2. **Tables in code.** libcrypto 3.0 has 8 doubtful `cpuid` matches outside its unwind tables, and GnuTLS and Nettle
   have 4. Patching a table would corrupt it, and leaving them kept the trap on for Redis, Python and DDNet. Such a page now
   loses its execute permission, and a jump into it turns the trap on for that step. Redis, Python, Go, OpenArena and `arena`
   now never turn a trap on, and DDNet does for one step.
3. **iced-x86** decodes everything, but builds 460 KiB of tables in the heap of each process: half of the runtime's
   private memory (892 to 956 KiB with it, 388 to 436 KiB without). Lengths need no tables, so `code/decode.rs` derives
   them from the encoding, and iced-x86 checks it in a test. On 1,419 ELF files of a Debian 12 system, it called 799 matches
   instructions, 6,363 not, and 78 doubtful; iced-x86 contradicted none.

Generated code keeps both traps on, which costs Node and Java about 28 µs a step. HotSpot does generate `cpuid`, and a
writable, executable page can change without a syscall, so there is no moment at which a scan would be valid.

## Guest memory access

In a cluster profile of `arena --profile full --io drain`, the lookup in the region table was the largest item of the
runtime's own code, since one `recvmmsg` makes hundreds of accesses. A cache of four regions took the samples in the
runtime executable from 1.10 to 0.94 times those in the game (one 6 s profile of 12 matches each). The rest is spread over
cache misses, with no function of this crate above 3.1%.
