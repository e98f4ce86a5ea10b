# PR1: a branch to a non-canonical address showed the stack pointer of the runtime

**Found** by an independent test of `2517e9da`: `cases/reports/noncanonical_call.py`.

**How it showed.** A translated thread that called a poisoned pointer got `SIGSEGV` with `rip` at the target and `rsp` in the stack of the runtime. Handlers did not run, or wrote there. A Go server hung or drifted.

**Cause.** Translated code completes a branch before it looks up the target. The dispatcher then single-stepped the target with `iretq`, which faults in the runtime. `sigreturn` to such an address took the same path.

**Fix.** The runtime enters no address that is not canonical, and builds that fault from the saved context. Each indirect branch stores the index of its origin. Such a target always misses the lookup tables,
so the miss handler can set `rip` to the branch and undo its change of `rsp`. A call leaves its return address below `rsp`, as the Xeon on which this was checked does natively.

**Rejected.**

| Option | Reason |
|---|---|
| Load a byte of the target, so that the branch itself faults | It pulls guest code into the data cache, and changes the count of a branch to an unmapped page |
| Test the high bits at each branch | Without flags that takes four instructions and a taken jump |

**Cost.** One store for each indirect branch and return. Replays of a background job beside the old runtime on one core of a loaded Xeon VM, three times each: 1% more CPU time for `qsort`, 3 to 6% for Go, 6 to 7% for CPython. Native threads pay nothing.

**Test.** `unusual_instructions`, in both forms of calls: `call`, `jmp`, `ret`, `ret 24` and `sigreturn`.
