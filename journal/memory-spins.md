# Switching away from a thread that spins on memory

**Problem.** Threads switch at syscalls, so `while (!flag) {}` would block the thread that sets the flag. A CPU timer can
stop it, but at a different instruction in each replica, and the test machines have no performance counters to find that
point again. Replacing the backup after every spin would make spin locks unusable.

**Design.** If registers and memory repeat, the thread is in a cycle that it cannot leave, and every replica will find the
same cycle whenever its timer fires. The runtime single-steps until the registers repeat, runs the cycle once more to check
memory, steps to the least register state that occurs once in it, and switches there.

| Way to check memory | Verdict |
|---|---|
| Trust the registers | Wrong: a counter in memory leaves them equal, and `tests/programs/counting_spin.c` is such a loop |
| Decode each instruction and forbid stores | Rejects `xchg` locks and calls, which store the same value every time |
| Hash all memory twice | Tens of milliseconds for a large match |
| Write-protect all memory for one cycle, and compare the pages that fault | Chosen. It runs only after the registers have repeated |

Finding a spin takes two timer ticks, 4 to 8 ms of CPU. A thread that is known to spin is only stepped through its cycle again.

## What went wrong

Redis drifted under `redis-benchmark`, and its replicas died of `SIGTRAP` inside the runtime. It has no spin: the probe of an
ordinary thread had reached a patched syscall and single-stepped into the call gate, whose traps overwrote the saved registers.
The tests had missed it because their spins ended in sites that were not patched yet. Reading the code for the same kind of
fault, a probe that is visible to the guest, found two more: `pushf` showed the trap flag, and a tick between a branch into a patched
site and its trap skipped that trap, so one replica passed through the scheduler and the other did not.

To look for others, a temporary build single-stepped a random 0 to 189 instructions at every entry into the guest. OpenArena,
Teeworlds, DDNet, Redis, two Go builds, Python, Node and Java then gave the same output and memory digests as the normal build.
