# A trial from the manual alone

The question was whether an operator can go from a checkout to a protected third-party server on separate machines with
only `README.md` and `docs/`. A model that had read neither the design nor the source did so at commit c4d9c5d.

## Set-up

Five hosts in three racks, and one machine for the operator and the player. All were AMD EPYC VMs with Debian 12, an MTU
of 1,500, a tunnel between them with a round trip of about 3 ms, and no route out. Three hosts had two cores and also ran
etcd 3.4.23 with mutual TLS. Two had one core, to save cost; that accident found the two worst defects.

**The VMs did not boot with systemd.** Each host ran systemd 252 as PID 1 of a container that shared the VM's network and
files, with journald, the packaged `etcd.service` and `understudy.service`, and empty targets. So the unit, its
sandbox, the user `understudy` and the maintainer scripts ran, but a boot or a reboot did not. `cluster init` ran with a
build that was a few minutes older than the package, which took 11 minutes to build on a saturated machine.

The commands of `docs/deployment.md` worked as written. The matches were Teeworlds 0.7.5 with `sv_register 0`, whose real
client moved, fired and sent numbered chat lines through the proxy, and memcached 1.6.18, whose client checked every
reply to `incr`.

## Results

Each figure is one observation on a nearly idle fleet, not a benchmark.

| Step | Result |
|---|---|
| `match start` | 0.22 s |
| `host drain` of the Teeworlds primary | 0.13 s, freeze 40 ms |
| A host cut off silently: the Teeworlds primary, the memcached backup and an etcd member | Freezes of 285 and 253 ms. The memcached client measured 255 ms |
| That host returns after 68 s | It retires its old replicas within a second |
| `systemctl restart` of each host | Under 0.2 s on three. 60 s on the two small hosts; see below |
| A VM destroyed: the primary of an idle memcached, and an etcd member | Freeze 455 ms, of which 354 ms were seeding to a staged spare |
| Teeworlds, over 8 epochs | Joined once. Chat lines 1 to 88 are in the server's output once and in order. No drift |
| memcached, over 4 or more epochs | 42,815 increments on one connection, each reply exact |
| `match logs --follow` from the start, against `match logs` after the end | Equal bytes |
| `match files`, `match recording` | Fetched. The replay on the operator's machine failed; see below |
| Status page in Chromium, with `ca.pem` imported | No warning. It rejects a wrong token, and shows the dead host and the failovers |
| `/metrics`, `/readyz` | As documented |
| etcd without a quorum | The error names each member and its failure |

Seeding took 117, 137 and 354 ms after the three silent failures, for at most 29 KiB, and 12 to 73 ms in the planned moves
that had a target. The cause was not investigated.

## What got in the way

| Finding | Change |
|---|---|
| The fleet split into two compatibility classes, and only `host list --json` or a comparison of five `doctor` reports showed it. The deployment page did not mention classes | `host list` warns and names the hosts. The page explains classes first |
| The CPUs were equal. Their flags differed only in `ht`, which a VM sets if it has two cores and which the program never sees | The class ignores the topology bits if `cpuid` traps. This has a unit test, and was not repeated on VMs |
| `match start --backup-host` and `match migrate --to` paired hosts of different classes without a word, although the manual says that this never happens. It was harmless only because the CPUs were equal | Both are refused, with the two classes in the error. With `--backup-host` alone, the primary is chosen from its class |
| Both matches ended up in the class of two hosts. `host drain` then waited instead of refusing, and said only "still holds 2 replicas" | It counts only hosts of the same class, and refuses at once. The error after a timeout names the condition, and says that the drain continues |
| `systemctl restart` of these two hosts took the whole `drain_timeout`, with no log line about the cause. The restarts overlapped, and the matches survived with freezes of 204 to 326 ms | Documented. The log line is still missing |
| The history then showed `RESUMED 60295 ms` for a match that had kept playing | The manual says that only `FREEZE` is what players saw |
| `replay` on the operator's machine said "this host has no such file" about `/etc/ld.so.cache`, which existed with other content. Nothing told where to get the original | The error and the guide name the content cache of a host. A test replays from it |
| No page led from a real server to its output. It was not said that `/usr/share` needs no `--read` | `docs/protecting-a-server.md` |
| With unreadable credentials, `systemctl restart` succeeded while the agent failed every second. No page named `journalctl` | Documented. `Type=notify` would report it, and is not implemented |
| The package restarted `systemd-sysctl.service`, which reset an unrelated `sysctl -w` (`fs.protected_fifos` from 2 to 1) | It applies only its two keys. The command was checked on a host |
| `cluster init` did not mention the etcd files that it wrote, and no command was given to check etcd | Both added |
| `program "teeworlds-server" was not found in PATH` did not say on which machine | It does |
| The manual did not say to install the package on the operator's machine, or what a removal leaves behind | Added |
| `host remove` said "retry when its liveness record has expired" | Troubleshooting gives the 10 s |

A wrong guess: a first draft of the guide passed `-f /absolute/server.cfg`, and its settings had no effect. That looked
like a hidden file, but Teeworlds refuses absolute paths natively too. The guide uses arguments instead.

The errors for a missing path, an unreadable directory, a bad option of the server, a daemon, an unknown host, a taken
name and a match without a recording each named the cause.
