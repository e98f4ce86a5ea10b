# CQ2: two members with long steps keep deposing each other

**Found by** an independent test of the fix of [BL2](BL2-records-of-a-hung-process.md), run by a model. That fix caused it.

**Symptom.** After a partition, two members with ticks of 1.2 s took over up to 6 times, 300 ms apart. The freeze after the partition was up to 6.9 s instead of 1.9 s.

**Cause.** A primary sends its rival nothing while it runs the step that shows that its process works. The rival took over for that silence, and ran such a step itself.

**Fix.** A member that is deposed in that step does not claim for silence while the step runs, since it could resume nothing. Afterwards its successor gets the same time for its own step, and half more, but at most 1.5 s beyond the end of the first.
So a takeover needs a step that is much slower than the one before it, and the series ends. The rule only delays claims: each primary still runs its step before its log discards a process.

A primary also counted the member from which it withheld the log as a missing quorum, and handed over after 1 s. That time no longer counts.

| Option | Result |
|---|---|
| No step after a takeover from a stalled process (`412d9718`) | Undone. The long step of a healthy winner looks like a stall, and a loser whose process spins overwrote the only working process (CL1) |
| Keepalives during the step | A long step looks like a spin, so they need a timeout that exceeds any step, and a spinning winner freezes the match for that time |
| Only no claim during the own step | Each member claims as soon as its step ends, which is always before that of the other. The series never ends |
| Count a step that has just ended as the evidence | It saves 300 ms, but takes a second takeover, and weakens the evidence on which P6 rests |

**Cost.** If the successor spins, or its step is much longer, the match resumes after up to two and a half steps and 0.6 s.

| On real agents, with two members | Before | After |
|---|---|---|
| Ticks of 0.6 s, and the loser spins (CL1) | All 14 still frozen after 6 or 17 s, with a takeover every 300 ms | 75 of 77 play within 4.4 s. One [lost its working process](hung-rival-skips-its-probe-step.md), and one [stayed frozen](pauses-hide-a-hung-follower.md) for 17 s |
| Ticks of 1.2 s, the first partition of a match. One member's step then takes over 4 s | 2.2 to 2.4 s | 4.3 to 6.0 s |
| The later partitions | 0.4 to 2.3 s | 0.1 to 2.0 s |

The second row is slower. Before, the takeovers went on until a step happened to end while its member was the primary, which was early here and took 6.9 s in the first report.

**What remains.** A step that ends while the claim of the other member is on its way discards that member's process, and it hands the match back about 10 ms later.

**Tests.** `rivals_with_long_steps_take_over_at_most_once_after_the_partition` and `rival_that_spins_in_a_long_step_loses_the_match_to_the_other`.
The second also showed that nothing replaced a primary whose process spins while it lists its pages. That now counts as blocked after 15 s, like a spin in a step.
