# X6: `fnstenv` makes the replicas drift

**Found by** an independent test of the runtime, run by a model. A server with `long double` arithmetic and `swapcontext` had memory drift within seconds on an AMD host.

**Cause.** `fnstenv` stores the opcode and addresses of the last x87 instruction. A context switch of the host clears them, at points that differ between replicas.
`fnsave`, `fxsave`, the emulated `xsave` and signal frames hold the same fields.

**Fix.** From the third machine version all four instructions are patched in files, and store zeros there, as does the saved context of a thread. The runtime executes the real `fnstenv`
or `fnsave` on a copy of the state, so the tag word and the side effects are those of the hardware. The patch table keeps each original byte, because `fnstenv (%rcx)`, which glibc
uses, ends in the same byte as `rdtsc`. Generated code is still not patched.

**Tests.** `saves_of_the_x87_state_name_no_last_instruction`, and `x87_saves`, which compares everything else with a native run.

**Cost.** A `swapcontext` takes about 4.7 µs instead of 0.6 µs: 500,000 calls took 2.3 and 2.4 s against 0.3 s, on a loaded machine. The scan of Node takes 61 ms instead of 52 ms.
