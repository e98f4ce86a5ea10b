# Testing for servers that nobody has seen

**Problem.** Seven programs were measured before the runtime was written, so passing with them says little about the
next one. The tests had to find kinds of failure.

## What "equal" means in the conformance tests

| Option | Why it is not enough alone |
|---|---|
| Output equal to a native run | Clocks, addresses and ids differ natively, and they are where drift comes from |
| Two runs under the runtime | A wrong answer is repeated faithfully |
| Memory digests | Each covers 4 MiB, so a short run of a JVM is only partly covered |

So a program prints portable values to standard output, compared with a native run, and host-specific values to
standard error, compared between runs. The second run restores in a fresh process after every step, and the two final
snapshots must be equal byte for byte. The seven tick servers restore 25 times instead, since they run thousands of steps.

The first run passed 60 of 66 tests. The failures:

| Failure | Change |
|---|---|
| `pthread_setname_np` on another thread (two tests) | A writable `comm` for each thread |
| `/proc/self/limits` missing | Added, with `smaps` |
| `mremap` of a shared file mapping | Implemented |
| `SIGSYS` delivered after lower numbers | Fault signals come first |
| A JIT with two views of a memfd crashed | The second `mmap` now fails cleanly; the test expects that |

The 24 cluster tests passed on their first run, Java included. The expectation that the JVM would need options was wrong.

## What other servers showed

About 35 further servers and runtimes went through `understudy check`. Small programs had predicted none of these:

| Program | Symptom | Cause | Change |
|---|---|---|---|
| .NET 10 | 10 to 12 preemptions at its start; memory differed | It doubles a loop until the clock shows over 1 µs, and two reads were always 50 ns apart | See below |
| etcd | `ENOMEM` | Its database maps a small file with a huge read-only view, which was first mapped writable to fill it | Map with the final protection |
| Minetest | A configuration file "could not be read" | A missing `--read` | `check` lists the hidden paths that were looked up |
| Any server that computes for 1 s with a second thread | `check` said "not supported" | A preemption is not repeatable, but a cluster takes a snapshot after it | `check` does the same |
| Mumble | Hung | It doubles a password hash until the clock shows milliseconds | None |
| Blobby Volley, PokerTH, Erlang | Exit | `fork` | None; child processes are out of scope |

The first guess for .NET was a spin lock, because the profile was mostly `pthread_mutex_lock`. The words that differed
between two runs were loop counters in the millions, in a frame called from managed code, and the loop was gone once
a read could take a microsecond.

**Calibration loops.** Only the last option was built; the others were rejected on paper.

| Option | Verdict |
|---|---|
| Log the real duration of a long computation | Only the primary knows that it was long, so the replicas cannot agree where the step ends |
| Charge over 1 µs for every read | 1,000 reads in a tick would end the step early |
| Charge 10 ms now and then, which Mumble needs | A tick that reads the clock often would skip a third of its period |
| Charge 1,050 ns more for one read in 7 | Chosen. The mean read costs 200 ns instead of 50. The period is odd so that it hits both reads of a pair, and short because the work doubles at each miss |

With it .NET has no preemption, and its `check` takes 10 s instead of 33 to 37 s on a busy 32-core VM.

## One longer run

Fourteen matches shared four local hosts for 100 s, through six silent host deaths: small servers on .NET, Mono, Godot,
LuaJIT, Perl, Ruby, Go 1.26, Node 26, Deno, Java 25 and PyPy with one client each, Minetest idle, Freeciv with five
computer players, and OpenArena with bots and map restarts. Each match had 4 to 6 failovers. None drifted or was
preempted, and the longest gap at a client was 0.27 s.

## Calibration in milliseconds

Mumble needs 10 ms between two reads, and no deterministic charge suits both it and a tick. But it calibrates before it listens,
when there is no tick to skip and no backup to agree with.

| Option | Verdict |
|---|---|
| Charge 16 ms whenever a record is late | A start-up that is 1 ms late at each read would take 16 times as long. Not built |
| Charge 1 ms a step while the records are late | The agent forgives lateness above 50 ms, so a longer target is never reached. Not built |
| Let every record of the start-up pass the next timer | Built. The simulator's check that no record passes a timer failed for 2 seeds |
| A clock read ends the step with no timer, so the next sample is real time | Chosen. Only records with the `StartUp` event allow it, so older recordings replay as before |

Sampling at a fixed period could always miss the read that ends a measurement, and sampling at every read would starve loops that wait
for two close reads. The reads are chosen by the multiples of the golden ratio.

## Nine further servers

Debian 12's Mumble, OpenTTD, Chocolate Doom, NATS, InspIRCd, beanstalkd, lighttpd, coturn and Unbound shared four local hosts, each with one
scripted client that checked 20 replies a second through the proxy. Each host in turn was stopped and killed. Every match had 2 to 4
reconfigurations; none drifted in outputs or memory or was preempted, and the longest gap was 0.18 s. Mumble started in 2.0 s. OpenTTD's
client only queried it, and the server closed that connection after 4 s, so only its digests were checked through the failovers.
