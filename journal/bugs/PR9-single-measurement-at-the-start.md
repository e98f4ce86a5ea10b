# PR9: a start-up benchmark measured 0 ms

**Found** by an independent test of `2517e9da`: `cases/reports/start_up_benchmark.py`.

**How it showed.** Six measurements of 120 ms of work before the server listens gave 0, 0, 350, 128, 0 and 0 ms.

**Cause.** Only about every second clock read of the start-up ended the step for a sample. That serves a loop that doubles its work, but not a single measurement.

**Fix.** From machine version 5, each of the first 512 reads gets a sample.

**Rejected.** Sampling all 4,096 doubles the steps of a start, and leaves no two reads close together for a loop that waits for that. Whether a long computation precedes a read is not known to all replicas without a sample.

**Cost.** Up to 256 more steps before a server listens, and two of those reads are a step apart.

**After 512 reads** a single measurement could still be 0. A benchmark has call sites of its own, so the first 16 reads at each of 256 sites now get a sample too. To see those sites, every read of the start-up enters the runtime unless it is in a loop, whose other sites the vDSO recognises.
That applies only while the program has one thread. With more, it is translated, and a read after a slice has a sample anyway. A budget that refills with time was rejected, since a loop just before the measurement drains it.
A site that a program has used often before, through a call stack with the same top, can still measure 0.

**Test.** `a_calibration_before_listening_measures_real_time`.
