# The identity of the virtual CPU

**Problem.** `cpuid` named an AMD Zen 2 on every host, since all development hosts were AMD. The feature bits were those of the host, but programs also
dispatch by model. On an Intel host, a function behind `__builtin_cpu_is("znver2")` executed SSE4a and died of `SIGILL`. The same review found that a call into the
vsyscall page returned -1, and that `xgetbv` read the host's XCR0 and in-use bits.

## Model

| Option | Verdict |
|---|---|
| Emulate SSE4a after `SIGILL` | A trap costs 2 to 4 µs, in the inner loops that such dispatch serves. Every further instruction of the model needs the same |
| The model of the host | It implies AVX-512 and AMX, which the table hides, and differs within a compatibility class |
| An unknown vendor or model | Dispatchers that know only two vendors fall back to baseline code |
| Broadwell on every host | Simplest, and safe. But on a host without CPUID faulting, generated code would read another vendor than code in files, and code that avoids the slow `pdep` of early Zen would use it |
| The latest of Nehalem, Sandy Bridge, Haswell, Broadwell and Zen whose features the host has; Zen only on AMD | Chosen |

Zen replaces Zen 2, whose `clwb` and `rdpid` a first-generation host lacks. The model follows from the visible features and the vendor. The hash of the class is unchanged, because an upgrade
compares it between releases: it has covered the vendor all along, through the results of `rsqrtss`. A restore compares the model too.

An Intel identity needs Intel's leaves: glibc reads the caches from leaves 2 and 4, and the JVM reads the topology from leaf 0Bh.

## `xgetbv`

It has no hardware trap, so it is patched in files like `xsave`. XCR0 is the mask of leaf 0Dh. The in-use bits are those of the canonical state.

| Rejected | Why |
|---|---|
| A fault for `ecx` = 1, as on a real Broadwell | A program that works natively would crash |
| XCR0 = 7 and an area of 832 bytes | `xsave` in generated code writes the host's whole area, and the dynamic linker asks for the AVX-512 components whatever XCR0 is. Both would overflow a buffer of that size. So XCR0 keeps the AVX-512 components of the host, while leaf 7 has no AVX-512 |

## The vsyscall page

Linux executes a call into the page as a syscall that passes seccomp but not Syscall User Dispatch, so the sandbox refused it with `EPERM`. With `vsyscall=none` the call faults.
A second filter now traps the three syscalls. The handler undoes the return that Linux has emulated, so both kinds of host stop at the entry, and the thread continues in the vDSO.
A filter on the instruction pointer was rejected, since Linux caches only verdicts that depend on the syscall number alone.

## Other instructions

`check` now also notes `rdpmc`, `sgdt`, `sidt`, `smsw`, `wrpkru`, `ldtilecfg`, `tpause`, `umwait`, `xsavec` and `xsaveopt`. They read state of the host, or keep state that a context does not hold.

**Untested.** Only an Intel host with `vsyscall=xonly` was available. The selection of the other models has unit tests; the Zen table and `vsyscall=none` have not run on such hosts.
