# TT1: two tests of tick gaps depended on other load

**Found by** a run of all tests on `9248d1f7`, in the minute in which a build of the workspace began beside it.

**Symptom.** `a_background_job_delays_no_tick` had a gap of 46 ms, and `a_background_job_of_large_syscalls_delays_no_tick` one of 47 ms. The limit was 45 ms.
Beside six processes that fill and unmap memory on other cores, the pair failed in 2 of 4 runs. 

**Causes.** The product and the tests each had a fault.

- The jobs `copy` and `map` fault pages in, and began with slices that were not calibrated, several in one step. The time of those grew with the stalls of memory, as in [SL7](SL7-slices-of-page-faults.md), whose ramp covers it.
- The tests asserted CPU time. No rule bounds that on a shared machine, since any one slice can meet a stall.

**Tests.** The tests with those names now run in virtual time, so that each run has the same counts, and they gate. So do those of scans and of a warmed worker.

| A gap follows from | Asserted |
|---|---|
| The slices for which a tick waits | Every gap is at most 38 ms on a clock on which a slice takes 4 ms, twice its nominal time |
| The work in one slice | A bound on its bytes for each job, which the server reports after every slice |

A second reader found that those are not as strict, since they do not cover the calibration of the slices. So all four tests of 45 ms remain unchanged, as `measured_slices_*`.
**TT1 stays open:** the two that have failed are printed without gating.

`background_jobs_give_their_native_results_and_replay` runs the same jobs with measured slices. The benchmark `time_slices` has them too, and fails if the median of the longest gaps exceeds 45 ms and the native one.
