# Four silent differences from Linux: nice values, `personality`, `SIGPROF` and `SO_RCVLOWAT`

**Found by** an independent test of the runtime, run by a model, which saw each once and wrote no script.

| Difference | Cause | From the third machine version |
|---|---|---|
| `setpriority` changed all threads | One value for the process | Each thread has one, and inherits it |
| `personality` was not stored | The call did nothing | It can be read back |
| `SIGPROF` went to the main thread, so a profiler sampled the wrong stack | It was a signal of the process | It goes to the thread that was running, unless that blocks it |
| A read returned fewer bytes than `SO_RCVLOWAT` | The option was only stored | A blocking read waits for them, and so does `poll` on TCP, up to 32 KiB so that no sender blocks first |

**Tests.** `thread_attributes` and `receive_threshold`, which also run natively. **Cost.** None.
