# The fleet simulator counted a host in two consecutive stalls as running

**Found by** a second reader of the tests, a model, who made the verdict test check all of its 8 seeds. It used to stop at the first with verdicts of both kinds. Seed 7 reported 6 verdicts on a running host, and 362 repairs.

**Cause.** The host had stalls of 25.8 and 29.9 ms, 95 µs apart, and the verdicts fell within the second. The threads of a simulated agent take up to 500 µs to resume, so this was one silence. The report ignored each stall as shorter than 30 ms.

**Fix.** A stall that starts within that resumption time extends the previous one. The simulation itself and the threshold of 30 ms are unchanged.

**Test.** `pauses_stalls_and_two_rack_losses_cause_no_verdict_on_a_running_host`. **Cost.** The test runs 8 simulations in parallel instead of one.
