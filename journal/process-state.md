# The split of `Task` for child processes

`Task` holds the state of one match with one process. Child processes will live in the same host process and the same log, so its fields divide as follows. The split is not made yet:
most handlers reach these fields as `self.task.NAME`, and the accessor for the current process should come with the first code that has two.

| Owner | Fields | Notes |
|---|---|---|
| Match | `machine_version`, `host_cpu`, `random`, `start_up`, `computation`, `is_waiting_for_real_time`, `hang_timeout_seconds`, `exit_status` | The exit of the first process ends the match |
| Match | `clock`, apart from `cpu_nanoseconds` | Thread ids must be unique in the match, since CPU clocks, segment keys and `SliceUpdate` name threads by id |
| Match | `threads`: the run queue, wake times, handoffs, `tick_thread` | One queue for all processes. `reset_threads` must remove only those of the process that calls `execve` |
| Match | `futexes` | A private key needs the process, once two can have the same addresses |
| Match, on this host | `Profiler`, `Translator` | Blocks are found by address. Swapping address spaces goes through `memory::host`, which removes them |
| Process | `image`, `code`, `signals`, `has_new_blocked_signal`, `timers`, `attributes`, `unloaded_program`, the CPU time | The hardware traps of `code` apply to the host thread, so use their union or set them at each switch |
| Process | The regions of `AddressSpace`, and the descriptor table of `Kernel` | The memory limit, the store of written files and the vDSO stay with the match |
| Thread | `Thread`, with its slices | It needs the id of its process |

Three rules of [time slices](time-slices.md) count threads, and must not count a parent that only waits:

- `is_thread_alone` decides that a thread is native and never preempted. With a shell in `wait4`, a single-threaded server would be translated for its first 10 s, and preempted after 1 s later on.
  It should ignore threads that only the exit of a child can wake.
- The first thread is translated when a second is created. A `fork` should not have that effect.
- While a thread is preempted, all are translated, since any may spin on its lock. Only those that share memory with it can.
