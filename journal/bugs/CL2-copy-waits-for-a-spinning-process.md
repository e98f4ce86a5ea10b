# CL2: an urgent copy waited 10 s for a discarded process that spun

**Found by** an independent test, run by a model.

**Symptom.** Two members raced in a partition, and the process of the loser spun in a step. The match froze for 12 to 13 s beside a healthy primary.

**Cause.** The log had discarded that process, and its host kept it for its pages. A process answers no call before the end of its step, and the call for its manifest has a timeout of 10 s.
Only a process that the transfer itself took from its replica was checked for a running step. A member that retired left its process behind in the same way.

**Fix.** The pool notes that a process arrived in a step. An urgent copy waits for its first answer for 200 ms and the time of a whole copy at 1 Gbit/s, and then starts a new process.

| Option | Result |
|---|---|
| Never keep a process that is in a step | A deposed primary with long ticks is nearly always in one, so each race would cost a large match a whole copy |
| A fixed short timeout | The same, for ticks that are longer than it |

**Cost.** The wait and the copy take at most about twice as long as the better of the two alone.

**Test.** `an_urgent_copy_does_not_wait_for_a_discarded_process_that_spins`. The simulator had modelled such a process like a stopped one, which is noticed in 80 ms.
