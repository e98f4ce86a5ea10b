# SL7: a slice of page faults stalled the tick

**Found** by an independent test of `2517e9da`. A thread that filled a new hash table of 512 MiB gave tick gaps of up to 0.5 s.

**Cause.** A slice is a count of branches, and one that touches a new page takes 2 µs instead of 2 ns. Four rules let the error grow: the first slice had 2^18 branches, the first slice of a run was not measured, a measurement lowered the count at most fourfold and not below 2^14,
and a step could have several slices before any was measured.

**Fix.** The missing rule is that no thread gets a long slice for work that the primary has not measured, unless the tick waits for it anyway.

- The slices of such a thread begin at 2,048 branches and grow fourfold. Each of them, and the first of each run, ends the step.
- One measurement lowers the count as far as needed, down to 512, or raises it fourfold. A slice that spans steps is measured in its last step.
- The ramp restarts after about 100 short runs, and for all threads after a mapping of 16 MiB or more.

The growth follows from counts, so a run without measurements still reaches full slices.

| Rejected | Reason |
|---|---|
| A ramp at every wake-up | Each run of a network thread would cost a step |
| A ramp for every new thread | A tick that starts and joins threads would pay four steps for each. It waits for them, so they have none |
| Count first touches exactly, by protecting new memory in chunks | Random accesses touch every chunk long before they have faulted its pages in. Filling the chunk makes sparse memory resident |
| Huge pages for large mappings | The same, and they enlarge snapshots |
| The primary ends a slow slice early, and logs where | Followers run the step at the same time, and have passed that point |

**Result.** The three jobs of the case had longest gaps of 44, 46 and 58 ms at the player, at a load average of 110. Their slices touch 450 to 1,000 pages each.

**Cost.** Up to four more steps at the start of a background job.

**What remains.** A thread that has just computed for long, and then fills a table that was mapped before, has one long slice. So has a job of Go on the thread of the tick. `page_faults_after_a_computation_delay_no_tick` is expected to fail.

**Tests.** `a_background_job_of_page_faults_delays_no_tick`, and those of `slice_length.rs`. Two tests of the report of a long step had relied on this bug, with a loop of 120,000 long rounds. They now have 400 longer ones.
