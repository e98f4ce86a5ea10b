# X7, second part: a spin with backoff is preempted

**Found by** an independent test of the runtime, run by a model. Each wait froze the match for 1 s and replaced the backup.

**Cause.** A probe looked for a cycle of at most 4,096 instructions.

**Fix.** From the third machine version a probe is 16 times as long near a `pause`, covers the previous cycle of the thread at once, and has 16,384 instructions before a preemption.

**A related bug.** A known spin was checked again by its general registers alone, so a loop that had begun to count in memory was aborted as hung. The check now also
compares the vector registers and the pages that the cycle writes, and repeats the whole probe if the registers took other values on the way.
Write-protecting all memory at each check was rejected, since that would be paid in every step.

**The tick rate.** Each wait single-steps its cycle about four times, which slowed a server with a backoff of 1,024 `pause` instructions to 3.5 Hz. The runtime now executes `pause`,
branches and arithmetic on registers without a trap, and that server holds 30 Hz. Other instructions of a cycle still cost a trap each.

**Tests.** `spin_with_backoff`, `spin_with_a_delay_loop`, `spin_that_starts_to_count`, `every_instruction_has_the_effect_that_it_has_on_the_cpu`. **Cost.** A thread that computes for 0.5 s without a syscall is single-stepped for 16,384 instructions instead of 4,096.
