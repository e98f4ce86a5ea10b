# Leases and hypervisor pauses

## Problem

A primary times its lease with `CLOCK_BOOTTIME`. If that clock stands still in a pause, the primary resumes with the rest of a lease that its backup has
long since waited out, and two copies send at once.

It does stand still. I confirmed this from public sources, and did not reproduce it on a hypervisor. `tests/commands/stopped_clock.rs` reproduces it on a local cluster, with a
preloaded library that omits the pause from the clock of one agent. Without the detector, that agent answers a join while its backup is stopped.
The test first failed in 2 of 20 runs: the detector had no rate until 100 ms after the start of its agent. It now calibrates for 3 ms before its shard runs.

- QEMU saves `kvm-clock` when a guest stops and restores it when it continues, on purpose
  ([commit 00f4d64e](https://git.synapseos.ru/mirrors/qemu/src/commit/00f4d64ee76e873be881a82d893a591487aa7950/hw/i386)).
- In [a report to the QEMU list](https://patchew.org/QEMU/2d375ec3-a071-4ae3-b03a-05a823c48016@oracle.com), a guest on `kvm-clock` sees no gap across `stop` and `cont`,
  and one on `tsc` sees all 14 s.
- Cloud Hypervisor also [restores the clock](https://github.com/cloud-hypervisor/cloud-hypervisor/pull/1369) on resume. A guest on `tsc` that Firecracker restores
  from a snapshot [continues at the time of the snapshot](https://github.com/ilbertt/nibrun/pull/410).

## What a guest can know

| Source | Verdict |
|---|---|
| The time stamp counter | It runs through a plain pause, and needs no privilege or syscall. A snapshot or a migration can restore it too. **Chosen** |
| `CLOCK_REALTIME` | It has the same clock source. NTP or a guest agent steps it only after the packets have left |
| `PVCLOCK_GUEST_STOPPED` | It is meant for the kernel's lockup watchdog, and has no documented interface for processes |
| `ptp_kvm`, the RTC, `vmclock` | They need access to a device that many guests lack. The first two trap to the host on each read |
| The other hosts | A resumed primary stops when it hears of the seal, but the fault may have cut it off |
| A new grant for every transmission | Tick updates already follow the acknowledgement that commits them. Retransmissions and challenges would wait for a round trip, and a grant can itself be from before the pause |

## Decision

Before a shard advances a replica, it compares the cycles since the previous comparison with the time since then. A lead above 1 ms and 1% is a pause, and
each primary of the shard then uses only leases that it requests from then on.

My first idea was to add the lost time to the host clock. That is unsafe: guests use `kvm-clock` where the counters of their cores may disagree, and a false
jump forward makes a *backup* end its wait early. Voiding a lease is safe whether or not there was a pause, and costs one round trip. A backup whose clock
stands still only waits longer.

## What remains

A pause that stops every clock of the guest cannot be detected from inside in time. The deposed primary then sends for at most the rest of its lease. It commits nothing
new, since its backup has sealed the epoch, so it can only send output that the successor holds too. A client that has seen the new epoch drops it.
