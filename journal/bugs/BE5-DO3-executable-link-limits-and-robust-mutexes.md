# BE5 and DO3: four differences from Linux in child processes

**Found** by independent tests that compared programs with their native runs. The fixes apply from machine version 5.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A launcher that had replaced its file and executed `/proc/self/exe` ran the new program | The link was a symbolic link to a path | The process holds an open file, and the link resolves to it as those in `fd` do. So it follows renames, and shows ` (deleted)` | `the_executable_link_follows_the_file_and_not_its_path` |
| `ulimit -f` had no effect | The limit was only stored | A write ends at the limit. One that begins there, and a resize beyond it, raise `SIGXFSZ` and give `EFBIG` | `limits_of_file_sizes_and_cpu_time_have_an_effect` |
| `ulimit -t` had no effect | The same | Each limit is a timer on the CPU clock of the process, which `fork` arms again and `execve` keeps | The same |
| A process waited for ever for a robust mutex whose owner had called `execve` (DO3) | Only an exit walked the robust list | `execve` does too. Both had also skipped a shared file that no other process had mapped yet | `an_execve_and_an_exit_release_robust_mutexes` |

**Cost.** A removed executable keeps its memory while it runs. A CPU limit is an armed timer, so a single thread that computes for 1 s without a syscall is preempted, as with `ITIMER_PROF`.

**Not done.** A write to a running executable gives no `ETXTBSY`, and `getrlimit` does not show that Linux raises the soft CPU limit with each `SIGXCPU`.
