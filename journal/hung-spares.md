# A spare that hangs on a live host

## Problem

A leader knew of a hung spare only by waiting 350 ms for a step. If a member died in that time, or before the replacement was ready, the survivor waited
350 ms and then copied the whole match. A backup that takes over starts that wait afresh, whatever the primary knew. A failed fetch of a file was worse: the end of the
fetch counted as progress, so its 250 ms and the 350 ms added up, and the audit saw freezes of 0.77 s.

## Options

| Option | Result |
|---|---|
| A shorter stall timeout, or a copy beside a spare that is 100 ms late | Not built. After the loss of a rack, spares wait that long for a CPU, and hundreds of copies would start on saturated hosts |
| The host kills a spare that it finds stopped | Not built. A short stop would cost a whole copy |
| The spare says in its acknowledgement that it is blocked | Chosen. The leader treats it as stalled at once, and uses it again if it continues |

Only the host of the spare can tell a process that hangs from one that waits for a CPU. After 50 ms in one step it reads the state of the process, for each answer that it sends.
I first counted every state but "running". A process also sleeps when it has just finished a step that a busy agent has not read, so only stops and uninterruptible
waits count. A process that spins, or that cgroup v2 has frozen, still takes 350 ms. Members do not report this, since a false verdict on them costs a reconfiguration.

A failed fetch blocks a spare only towards the leader that was its source, since the other member may have the file. The failure of a fetch from a dead primary was
also taken for that of the fetch from its successor, and no longer is.

## Results

These are provisional: one run each of a development build, on three cores of a shared VM. The match has about 1 MiB. Its spare gets `SIGSTOP`, and then the host of a member.

| Time until the death | 0 s | 0.1 s | 0.3 s | 0.5 s | 1 s |
|---|---|---|---|---|---|
| Freeze after that of the primary, before | 0.39 s | 0.40 s | 0.41 s | 0.40 s | 0.08 s |
| After | 0.11 s | 0.07 s | 0.08 s | 0.09 s | 0.05 s |
| Freeze after that of the backup, before | 0.40 s | 0.33 s | 0.13 s | 0.10 s | 0.05 s |
| After | 0.15 s | 0.09 s | 0.08 s | 0.06 s | 0.06 s |

The time of a whole copy comes on top. In the simulator, where 32 MiB take 320 ms, the longest freeze is 469 ms, and a death 0.9 s after the hang finds a new spare. A larger
match misses the target in that window. `fail_members_with_spares_that_lack_files` had longest freezes of 0.43 and 0.52 s in two runs: the 250 ms of the fetch remain.

## Exports

An aborted match keeps its process until its files are saved, for up to 600 s, and a download waited as long for a hung one. A deadline on the whole export would also
end it on a disk that is only slow, and lose the files. The thread that writes them knows when it waits for the process instead. It reports a hang after 2 s without
a reply and without CPU time, so a long step still ends normally. The caller gives up, and does not kill: two live exports could otherwise end both members.
