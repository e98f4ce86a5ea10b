# Core files

## Problem

A crash reported only "signal 11", and behind a start script only "exited with code 139". Without `--record` nothing else was left of it.

## Options

| Design | Verdict |
|---|---|
| The host kernel dumps the match process | It shows the runtime's thread, and not the program's. It depends on `core_pattern` of each host, and lands outside the results |
| The export streams the memory that is left after the end | No copy, and so no quota is needed. But only the first process keeps its memory, and in 27 of 33 launch recipes the server is a child. Its space would have to stay, parked, with its threads |
| **The step of the crash writes an ordinary written file** | Chosen. Snapshots, the comparison of archives, retention, `match files` and `replay --output-dir` needed no change. It costs a copy within the step, and memory |

The file is in no directory. A name in the working directory, as on Linux, would need file requests in the middle of a signal, and could fail on permissions.

## Equal on all replicas

- Replicas differ in which pages of zeros are resident, so only the content of a page decides whether it is stored.
- Zeros are the part of a segment beyond `p_filesz`. gdb reads that part from the executable if it can, so a file mapping that was writable is stored whole.
- Code is omitted, and gdb reads it from the files. So the patches of the runtime do not show.
- The soft `RLIMIT_CORE` has always been 0 in a match, and programs can read it. It stays, and the hard limit is the switch. The wait status has no `WCOREDUMP`.

Under the quota, the stacks come first and then the smallest regions, because the list of libraries is in small regions of the dynamic linker. Without it gdb cannot unwind through the C library.

The report is part of the end record, and not of the advisory status: a damaged primary can crash alone, and its status would outlive the vote.

## Left

There is no `NT_FILE` note, since a region knows its content and not its path. gdb needs none. AVX registers are omitted.
