# WH3: the files of an aborted match have steps that its output lacks

**Found by** an independent check of a record of clients' requests, run by a model.

**Symptom.** The host of the primary was cut off, the process of the backup died, and the match was stopped. After the host had returned, the output had 32 ticks and the files 40.

**Cause.** The backup records the end, with the length of its own output, but has no files. Those of the primary include the steps of up to 250 ms that were never committed, and no process can undo a write.

| Option | Why not |
|---|---|
| Refuse the files of the primary | They are the only ones. An earlier tester reported exactly that refusal as a loss |
| Let the primary add its last output when it returns | A download before its return has succeeded with a shorter output, which then becomes wrong |
| Refuse the output until the primary returns | Its host may never return, and the backup has all that players saw |
| Record a loss | A lost match has no files either |

**Closed** by the redesign in [results.md](../results.md), which has deleted the code and the tests that this page names.
