# Upgrades that lose no match

**Problem.** The compatibility class held a hash of the sources of the runtime. With a release that differed by one comment, the
documented rolling restart lost all six matches of a test while `/readyz` passed: each restart removed a host from the old class, the
last two agents could not drain, and they exited at `drain_timeout`.

## A match carries its runtime

| Option | Result |
|---|---|
| Version the snapshot format, and load old snapshots into a new runtime | Rejected. Both members must also behave identically, so every fix of a syscall would still split the class |
| Put the runtime in the content cache, like the program | Rejected. A hung or full disk would block the spawn of a failover, and a `noexec` state directory would forbid it |
| Store its hash in the match record | Rejected. No reader of the record needs it, and it adds 64 bytes to each of 60,000 records |
| Send it at the start of every transfer | Rejected: 2.6 MB is more than a usual seeding of 2.2 MB |
| A transfer names the hash and the sender; a target that lacks it fetches it into a sealed memfd | Chosen. Each host fetched it once in the runs below |

The transfers from one host share a download. One lock for each hash would be simpler, but a download from a host that has just died
would then block the survivor's. A runtime is freed with its last process, so there is no cache to size or expire.

The price is that an agent executes what another agent sends, before any sandbox exists. Every host already holds the cluster key and the
operator token. A match process cannot choose its runtime, since the agent keeps the hash.

## Explicit versions

The class now names `PEER_PROTOCOL_VERSION` and `RUNTIME_INTERFACE_VERSION`. A forgotten increment would pair hosts that misread each other,
so a test guards them.

| Option | Result |
|---|---|
| Encoded samples of each message | Rejected. They miss a new variant, and seeds and transfer messages are private types |
| Trace the serde schemas | Rejected. It needs every type to be public and every nested enum to be listed, and misses shared memory |
| A hash of the source files | Rejected. It fails for each comment and each refactoring, and does not say what changed |
| Parse the sources, and compare the definitions of encoded types and format constants with a stored list | Chosen. It takes 0.4 s, and covers new types by itself |

The test does not see a change in meaning, or in code that encodes by hand. It does fail for a renamed field.

## Releases that cannot pair

- **No exit with a replica.** The timeout of a drain now starts when the last replica has left, and the unit has `TimeoutStopSec=infinity`.
  Exiting when the match merely seemed repairable was rejected: a drain that has not finished is evidence that it is not.
  The test of this found that an exited match with a silent player waited for its migration, which had no target, and so kept the agent
  running. The end now waits only for a repair.
- **Readiness.** Agents of 0.1.0 cannot be changed, so the upgraded agent must stop the procedure. Failing for as long as any old match
  exists was rejected: one upgraded host admits no match, so the old hosts would never empty. The check instead asks whether the old
  matches fit without any one rack. The first version trusted the published loads at once; they are up to 3.6 s old, and so could miss every
  match of a new cluster. It now waits 4 s if another release runs.
- **New matches.** A cordon of 0.1.0 removes spares and repairs, so upgraded agents prefer their own release. Preferring it always was
  rejected: after the first rack, both members of every new match would be in that rack.

## Records

Match records are JSON arrays, and 0.1.0 rejects a longer array. Objects for all records would double the bytes of a listing, and
raising the version would hide matches from old agents. A struct is therefore an object only while an added field is in use.

## CPUID

With CPUID faulting the class hashed all of leaf 1 `ecx` and `edx`, leaf 7 `ebx` and leaf 8000_0001h `ecx`, apart from three topology bits.
VMX, SVM, x2APIC, the hypervisor bit or TSX thus split hosts that give a program the same table. The runtime and the class now select the
features with one function. XCR0 and the XSAVE length stay in the class, since `xgetbv` and `xsave` do not trap. Without faulting, generated
code reads the real CPU, so those hosts still need equal bits.

## Runs with two real builds

Both ran 12 `full` matches from `bench load` of the old build, on etcd, on one shared machine; the times are provisional. Each host got
SIGTERM, then the new build, then a wait for `/readyz`.

| Upgrade | Result |
|---|---|
| Four hosts, to a build with one more field in the snapshots of the runtime; then a silent host death | The four restarts took about 3 s. P1 to P5 held, with no drift. The longest gap was 145 ms, at the death |
| Six hosts, from `39055b7` | Four hosts were upgraded in 17 s. `/readyz` then failed until the matches ended, 45 s later. P1 to P5 held, and the longest gap was 41 ms |

CI runs both kinds with a copy of its one build in which a few bytes differ: the name that the runtime gives its process, or the class.
