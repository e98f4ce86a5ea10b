# Design review

The crates were written in parallel, so the expected faults were code that exists twice, dependencies in the wrong
direction, and public functions that nobody came to call. A model that wrote none of the code reviewed it against the
project's style rules, at about 76,000 lines of Rust.

## Method

| Question | Check | Result |
|---|---|---|
| Repeated code | Runs of 6 equal or same-shape lines; free functions with one name in two files | 104 pairs, 10 of them literal. The names found more real duplicates than the runs did |
| Unused public items | First a count of identifiers. Then `#[deprecated]` on every public function and constant, so that the compiler lists each use | The count found 3. The compiler found 6 more, whose names other items share |
| Unused dependencies | Each manifest against its sources | 1 unused, 1 redundant, 8 with a version in several manifests |
| File size | Line counts | The largest had 492 lines. Nothing was split |
| Queues | Every channel type | Those without a capacity are bounded by a semaphore or by their callers |
| Documentation | Links; every identifier and option in backticks against the code; timeouts against their constants | The crate table was outdated. Two API links led to private modules |

Read in full: reconfiguration, arbitration, commit and failure handling of the replica; most of the agent outside its
transfers; the proxy's workers; the test fixtures. The runtime and the virtual kernel had only the mechanical checks.

## Defects

| Defect | Fix |
|---|---|
| Once the primary's host was gone, `match logs` could report the output as complete while the backup's last bytes were still in the queue to its disk | The handler waits for that queue first |
| The agent and the exporter each swapped a temporary directory into place, and each created the empty destination first. After a failed final export, or during one on the backup, `match files` succeeded with no files or with those of an earlier download | One swap, and no destination before it. A failed final export removes the earlier one, so the other member is asked |
| A proxy that stopped while a slow TCP client had not read the last updates of an ended match closed the connection normally, so a truncated stream looked whole | It resets the connection |
| On a host with systemd, the test script would have left etcd, Redis, Prometheus and two public game servers running, since Debian starts what it installs | It masks the service of each package that it adds |

All were found by reading, and none was reproduced on a cluster. The exporter and the proxy have unit tests for them.

## Changes

| Finding | Change |
|---|---|
| The network and proxy crates depended on the core for one trait | `PacketSink` is in the protocol crate |
| `NodeConfig` copied 15 settings of the agent, and repeated the rule for advertised addresses | The node reads `AgentConfig` |
| The agent exported three modules that nothing imported, which hid unused code from the compiler | They are private |
| The simulator had a copy of the agent's answer to a locate request, so it did not test the real one | One conversion from `MatchRecord` |
| Four conversions between `WallTime` and `SystemTime`; two deletions of a status record; two lists of the file names of a match; two sets of program arguments; three raises of the descriptor limit; two waits for SIGTERM; two lists of transient API errors | One of each |
| Tests had three `wait_until`s, two command assertions, two ways to run again in a namespace, and seven compiler calls | The crate `understudy-testing`, and `compile_source` |
| About 70 functions had a verb and no noun; "self-doubt" was a metaphor | Renamed. The detector's term is "local health" |
| C, C++, CSS, HTML and the API documentation had no linter, and JavaScript no type check | The test script runs them. They found 7 unused parameters and 2 faults in the HTML |

## Left as it is

| Candidate | Reason |
|---|---|
| The `PlayerTable` of the sessions beside the `IdTable` of the kernel | The kernel's is part of every snapshot and must not depend on its history. The other trades that for a lookup without a search |
| The `wait_until` of the benchmarks | It ships in the product, and returns the latest error instead of panicking |
| `TestCluster` beside `Testbed` | The first tests `cluster up` through the command line. The second is a library that injects faults |
| The kernel's `Slab` beside the `slab` crate | Descriptors need the lowest free index |
| Two `add_jitter`s and two `describe_root_cause`s | One to three lines each, in crates whose only common dependency holds formats |
| Syscall tables of 111 and 286 lines | One flat table is the design |
| `get`, `insert` and `remove` on containers; `connect` and `close` of the player library | They follow the standard library |

## The test script

| Run, on 32 cores that other work kept at a load average of 60 to 180 | Result |
|---|---|
| Before the changes, from a clean build | 477 tests passed in 13 min 50 s, of which 6 min were compilation |
| After them, in a minimal Debian 12 from `debootstrap`, with only Git, CA certificates and Rust | The script installed the rest, and the linters passed. A full disk then ended the build, so `cargo test` was run alone: 505 tests passed in 9 min 56 s |

Neither run had a flaky test. That system had no running systemd, so the masking of services did not run.

## The runtime and the virtual kernel

A second model that wrote none of them read both crates, apart from the snapshot code and a few files of the file system. It looked for
state that differs between replicas or is missing from a snapshot, for differences from Linux, and for unsound `unsafe`.

| Defect | Fix |
|---|---|
| `MADV_DONTNEED` zeroed a private mapping of a written file, where Linux shows the file again | Such a region keeps its content |
| A `MAP_FIXED` that failed at the memory limit had already detached the shared file in its range, so later stores never reached the file. It had also removed the `cpuid` patches there | The limits are checked first |
| Sockets and pipes used a ring buffer, which a restore makes contiguous. A read into a partly unmapped buffer then wrote different bytes in the two replicas | The queue is always contiguous |
| `FIONREAD` on standard input failed, although the program sees a pipe. A console loop that ignores the error could then block in `read` | It reports 0 |
| The dynamic linker's `xsave` and Mumble's calibration | See [xsave-residue.md](xsave-residue.md) and [unseen-servers.md](unseen-servers.md) |

Each has a test. Both crates kept a list of reported features, and two constants existed twice; there is now one of each. No state was missing
from `Process`: the only skipped fields are the access cache and the scratch buffer.

| Left as it is | Reason |
|---|---|
| An absolute `timerfd` on the wall clock ignores later slewing | The error is at most 2% of the interval |
| `mprotect` to executable turns both hardware traps on, although the pages could be scanned then | It would save about 28 µs a step for a JIT that toggles protection. Not built |
| A guest that sets the alignment check flag and then enters the call gate can crash its own process | No compiler or C library sets it |
| Each crate decodes `timespec` | The runtime counts in `u64` nanoseconds and the kernel in `Duration` |
