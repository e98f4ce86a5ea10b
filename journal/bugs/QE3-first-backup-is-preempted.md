# QE3: a damaged primary overwrites a preempted backup and its spare

**Found by** an independent test of earlier fixes, run by a model. One flipped bit shortened a step of 4 s on the primary, and the wrong output was released.

**Cause.** The backup was preempted after 1 s, before its stall deadline or during a pause of etcd. The repair for that preemption copied the primary over the spare, which never ran the step.

**Fix.** A backup that is preempted 200 ms or more after the primary has finished that step counts as lagging, if a spare could vote. That spare replaces it without a copy, and takes over if it is preempted too.

**Open.** Damage that ends the step less than 200 ms before the preemption looks like a slightly faster host, and the primary still wins. So it does if no spare answers at that moment.

**Test.** `primary_that_shortens_a_long_step_does_not_overwrite_a_preempted_backup_and_its_spare`.

**Cost.** Such a repair waits up to 1 s for the spare to run the step, and has the cause `backup_lost`, so it is not in `preemption_count`.
