# XSAVE residue

**Problem.** The dynamic linker saves vector registers on the guest's stack with XSAVE, and signal frames hold them too. What
XSAVE writes depends on hidden state: which components count as in use, and what an earlier save left. A timer tick, a trapped
or patched syscall and a restore each pass the registers through XSAVE in a different way.

| Option | Verdict |
|---|---|
| `LD_BIND_NOW`, which avoids the linker's XSAVE | Breaks `dlopen` of a plugin with an unresolved lazy symbol |
| Hide XSAVE in `cpuid` | Hides AVX too |
| Hide XSAVEOPT and XSAVEC, which skip components, and write frames and snapshots in a canonical form | Chosen |

The canonical form first zeroed the address of the last x87 instruction. That was wrong: `fnstenv` shows it, so a restored
replica could differ from the one that it came from. It is kept now, and `tests/programs/xsave_residue.c` checks it.

**What remains.** The first version of that test also zeroed a dirty AVX register with `vpxor`, and failed. The runtime was the
first suspect, but the same loop varies natively on this AMD EPYC: of 800,000 saves in that state, 44,000 had the AVX in-use bit set
and the others did not. After `vzeroupper`, or with a non-zero upper half, the bit never varied. The test then covered only those states.

A program is affected only if it makes the first call of a lazily bound function with dirty but zero upper halves, and
compilers emit `vzeroupper` before calls. One bit of dead stack would then differ, which memory digests can see and outputs do not.
Trapping every XSAVE would remove it; none of the tested programs needed that.

**Independent check of that change.** The variation is native: in the same loop without the runtime, the bit was set in 76,000 to
167,000 of 1,600,000 saves after `vpxor` (three runs), and in none after `vzeroupper`. So the first test was wrong. Its replacement
was less strict than it had to be, since it dropped the whole state and not the one bit. The test has the `vpxor` phase again, and
masks only the AVX in-use bit in it. The remaining difference was in no user document; docs/compatibility.md now names it.

**The same effect at the entry of a signal handler.** `signal_restart` then failed once in a full test run, with unequal memory
digests, and in 22 of 600 runs under load. Its handler makes the first call of `write`, so the dynamic linker runs XSAVE while all
XMM registers are zero, as Linux leaves them for a handler. The guess was that the SSE in-use bit then varies like the AVX bit. The
bytes were not compared, but with one XMM register nonzero at every entry, which the ABI allows, 600 of 600 runs passed.

**`xsave` is now emulated.** The remaining bit raised a false memory drift alert, and no option above removes it, because the hardware
sets it. The loader now patches each `xsave` that decodes as an instruction, as it does `cpuid`, and the runtime writes the canonical
area. `xsave_residue.c` no longer masks the bit. The cost is one trap, about 2 µs, for each lazily bound symbol. Selecting glibc's
`fxsave` resolver through a tunable was rejected, since that also turns off its AVX routines.
