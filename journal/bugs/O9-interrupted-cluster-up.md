# O9, first part: Ctrl-C in `cluster up` leaves an agent that `cluster down` does not know

**Found by** an independent test of the operator's tools, run by a model, in about half of its aimed attempts.

**Cause.** The pid is stored after the spawn, and SIGINT ended the command between the two.

**Fix.** The command handles SIGINT and SIGTERM, and stops only where it waits. No wait lies between a spawn and the write of the manifest. The wait for the
lock of the directory polls, since a blocking call could not be cancelled.

**Test.** `interrupted_up_records_every_process_that_it_started`. **Cost.** An interrupted command exits with 1.
