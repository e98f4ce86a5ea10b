# Child processes in one host process

## Problem

Of 33 public images and launch recipes for game servers, 27 start child processes, mostly from a shell script. `fork` gave `ENOSYS`.
Children must be deterministic, and be part of every snapshot, digest and limit, while a server without them pays nothing.

## Options

Measured with a prototype, before the design:

| Memory, regions | `mremap` out and back | Eager copy | Host `fork` |
|---|---|---|---|
| 1 MiB, 25 | 0.25 ms | 0.3 ms | 0.1 ms |
| 32 MiB, 100 | 1.2 to 1.6 ms | 13 to 16 ms | 0.7 to 1.3 ms |
| 256 MiB, 300 | 4 to 5 ms | 96 to 106 ms | 5 to 6 ms |
| 1 GiB, 300 | 5 ms | 410 to 436 ms | 19 ms |

| Design | Verdict |
|---|---|
| A host process for each guest process | The only cheap large fork, and a switch takes 2.4 to 3 µs. But seccomp must allow `clone`; snapshots, digests, write tracking and limits span processes; a child has no tracking; a restore loses the sharing |
| Swapping whole address spaces at each switch | Milliseconds for each line that a server writes to `tee`, and `mremap` marks every page as written |
| Distinct load addresses only | Cannot run a subshell, or two executables with one fixed address, such as Python, Node and Go at `0x400000` |
| **Distinct load addresses, and parking of the regions that still overlap** | Chosen |
| An undo log of written pages instead of the copy at `fork` | Not built. It would make `fork` and `execve` of a large server cheap. But a child can block or end a step before `execve`, so the copy is needed anyway, and the log adds a fault path and a state that snapshots must hold |

## What made it small

- **One region table, by host address.** A region has an owner and a parking offset, and a parked region is an ordinary region. Snapshots, staging, digests, write tracking, the memory limit
  and the views of files needed no change. Before a process changes a range, `claim_range` parks what others have there, and the old code runs as before.
- **A selected entry in each table.** `ProcessTable` dereferences to it, so no syscall handler names a process, and a single process pays one test of a flag for each run.
- **The child keeps the pages, and runs first.** The parent gets the parked copy. A child that calls `execve` or exits then costs one move for each region. With the parent first it costs three.
- Shared mappings become the aliases that files already had.

## Rules that had to be deterministic

- The limit of `fork` cannot use the resident size, which differs between replicas: a snapshot drops pages of zeros. It counts private anonymous pages that are not zero, and reads them only if the resident size exceeds the limit.
- It applies only once the match listens. Before that there is no tick, and `npm` or a large launcher may fork.
- Forks and moves advance the virtual clock by a constant for each region. With the 1 µs of a syscall, a step could hold a thousand forks.

## Translation

The earlier rule was that a thread is alone, and so native, if it is the only one. Ignoring just parents in `wait4` is not enough: `tee` waits in `read`, `npm` in `epoll_wait`, and a shell in `rt_sigsuspend`.
The rule is now about what can wake the others: a thread is alone if no other is runnable, has a deadline, or waits for a player or a timer descriptor. Only its own syscall can then change that.
A server that has just written to `tee` is translated until it blocks, or for one slice.

## Process 1

With an image the first process has id 1, since `tini` warns otherwise and scripts write to `/proc/1/fd/1`. Without one it keeps 100, and orphans are removed outside the match: a server that was never written to be process 1
would collect zombies up to the limit. Linux protects process 1 from signals without a handler. That was not copied, since a stop would then always wait for its timeout.

## The tick beside a busy script

The longest gap of a 30 Hz sleeper beside a loop in bash, over 3 s, with the time of steps measured. One run each, under a load average of 30 to 100.

| Loop | At first | A fork or exec may end the step; scans are cached | The parent also yields at a fork |
|---|---|---|---|
| `/bin/true` | 65 ms | 47 ms | 45 ms |
| `x=$(echo)` | 432 ms | 416 ms | 50 ms |
| `date \| cat` | 64 ms | 61 ms | 58 ms |
| `python3 -c 1` | 85 ms | 74 ms | 70 ms |
| A fork bomb | 97 ms | 92 ms | 33 ms |

Running the child first had a flaw. A child that exits at once has closed its pipe before the parent reads, so the parent never blocked, and its slice counts only its own branches.

Scanning the C library for `cpuid` and `xsave` was 22% of the samples in a loop of commands and subshells. Most of the rest is translation and the host's page tables.

## A single process

`call_costs` before and after this change, alternately, as the medians of nine runs under a load average of about 100: a syscall 698 and 685 ns, a write 776 and 812 ns, a futex round trip 5.0 and 5.3 µs,
a step 12.5 and 11.2 µs. The runs of one build vary by more than that.

## Left to do

- Behind a waiting parent a syscall costs about 0.2 µs more, since each run checks whether its thread is alone. The result could be kept until a thread wakes or blocks.
- **Pools of forked workers are slow.** A move removes the translated blocks of its pages, so each switch between forked Python processes translates the interpreter again.
  Read-only file regions that are equal in parent and child could stay resident, with several owners. That would also cut the moves of a subshell by more than half.
- `SCM_RIGHTS`, which `multiprocessing` needs for its fork server and to pass connections; pseudoterminals; process descriptors.
