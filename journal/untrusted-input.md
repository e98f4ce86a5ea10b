# Untrusted input and confinement

**Problem.** The agent aborts on a panic, and one agent carries 300 replicas. Nothing had checked what an absurd value from a peer or
a match process does to it, or what a program can do once it bypasses the runtime.

## What the review and the fuzzer found

| Finding | Found by | Fix |
|---|---|---|
| A heartbeat replayed to a third host made it answer "replaced", and the sender failed a live agent for good | Reading | The notice counts only from the address of that agent |
| A peer datagram replayed to another host drew an authentic `Gone` | Reading | 8 bytes in each datagram name the host |
| With one player's datagrams in two sockets, an unread input was acknowledged | Suspected, then reading | Each datagram carries its index; only a read prefix is reported |
| An abort reason above 256 KiB made the final claim invalid, and a claim never changes | Reading | Cut to 8 KiB |
| Steps before listening, empty console writes and TCP updates beyond the send buffer were not counted against any bound | Reading | Counted, merged, and limited to 8 MiB |
| An acknowledgement of step 2^64 - 1 overflowed (a panic only with overflow checks) | Fuzzer, seed 430 | A step that was never sent is ignored |
| Seeds, epochs and lease grants had no range checks | Reading | Checked |
| The console flood of one match could fill the shared disk queue, and drop the writes of others | Reading | 256 KiB are reserved for each replica |
| A content reference copied whatever file was at its path into the shared cache | Reading | Only the expected hash is kept |
| One undecodable record failed a listing | Known | It is logged and omitted |

The first guess was that replay matters after an opener forgets a stream. It does not: the replicas already tolerate duplicates of any
age, and a restarted agent is a member of nothing. The real gap was that all agents share one key and datagrams named no destination.
Binding them to the agent identifier would have been simpler, but a restarted host must still answer `Gone` at once. The name survives
a restart.

Random bytes almost never decode. The fuzzer therefore replaces one integer in the real traffic of a migrating match by a boundary value.

## Datagrams in two sockets

| Option | Verdict |
|---|---|
| Route to the old socket while it holds unread datagrams | A steady player would never reach its connected socket |
| Move unread datagrams to the new socket | Breaks a server that peeks, connects a socket, and then reads from the listener |
| Report only the prefix that was read | Chosen. A datagram that is never read now stalls its player after 4,096 inputs |

## The memory limit

None of the first three was built; the verdicts follow from their documented behaviour.

| Option | Verdict |
|---|---|
| A cgroup for each match | The only exact one, but it needs a delegated subtree, and agents must run without root |
| `RLIMIT_AS` | Counts reservations, and Go, V8 and the JVM reserve far more than they use |
| `RLIMIT_DATA` | Counts sparse writable mappings, and misses pages that were written and then made read-only |
| The agent reads `/proc/PID/status` once a second and kills | Chosen. A program can overshoot for that second |

The filter first refused every shared mapping, and no match started: the runtime maps cached content that way. It now refuses only
shared anonymous ones.

## Left open

- The content cache serves any hash to any match process. An allow list for each process would close that.
- Requests to a process have no timeout, so one that ignores them holds a staging turn or the export lock of its host.
- Console output has no disk quota.
