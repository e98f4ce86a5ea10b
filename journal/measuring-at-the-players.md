# Measuring at the players

All figures are single runs on the 32-core VM at a load average of 50 to 110 from other work. They
show proportions, not results.

## Problem

The freeze and the added latency are differences of milliseconds, measured by 19,200 bots that share
the machine with the servers. The bots must neither add their own scheduling to the figures nor make
the servers' work cheaper than real players would.

## One socket for each bot

| Option | Outcome |
|---|---|
| Shared sockets with `sendmmsg` and GSO | Not built. It would remove most of the send cost, but a match would receive its inputs in bursts from one address, and the agent could coalesce updates to that address. Both flatter the result. The proxy needs a socket for each player anyway |
| A socket for each bot, read once per frame with no epoll | Not built. The client library would react up to 32 ms late, and any round trip that a failover needs would carry that delay into the freeze |
| A socket for each bot, epoll polled from a timer loop | Chosen |

The loop never blocks on the sockets, so a server's send never wakes a bot, and `SO_TIMESTAMPNS` gives
the arrival time. Cost for one input and one update: 14 µs against 60 unprotected `full` matches
(1.73 cores for 120,000 inputs/s), and 15 µs through the client library (0.60 cores for 40,000). 77% of
the latter is in syscalls: `sendto` with its loopback delivery 52%, `recvmmsg` 14%, `epoll_wait` 6%,
the sleep 6%. No user function exceeds 3%, so there is little to gain without sharing sockets.
By extrapolation 300 `full` matches take about 9 cores on the busy machine. A run of 300 there got 4
cores and offered 343,000 of the 600,000 inputs/s, which is why the report shows the bots' lateness.

Wrong guess: one thread for 50,000 inputs/s. At 48,000 the median input was 39 ms late. It is now 30,000.

Inputs are timed to 0.1 ms. A 1 ms timer wheel would be cheaper, but by calculation it wakes a
server that waits on its socket about 870 times a second instead of up to 2,000, which would change
the baseline of the CPU ratio.

## The game's clock is not a reference

The first version measured tick latency from the due time in the update, and detected unprotected
output by a due time after the stop of a member. It reported a p99 of 464 ms in normal play, falling
through the run. The wall clock of a match stands still while the program starts and slews back at 2%,
so it lagged for 25 s. The same lag would have hidden unprotected output.

- The check now uses the send time of the newest input that an update includes. That is on the bots'
  clock, and the input cannot have been verified if it was sent after the stop.
- The latency benchmark waits until `due_at - tick * interval` stops rising in every match. The same
  load then gave a median of 1.05 ms, against 0.50 ms unprotected.
- Measuring latency from the newest included input would need no clock of the game. It was rejected
  because it cannot see a tick that starts late.

`Connection::get_epoch` never decreases by construction, so checking it for stale epochs would prove
nothing. The bots read the epoch from the header of the packet that made an update deliverable.

## Partitions

With all hosts on loopback, nftables cannot tell which host owns an outgoing TCP connection: its port
is ephemeral, and a user namespace has one uid and gid. Seeding links and etcd would escape a
partition. Each host therefore has its own network namespace, and the runner routes between them. The
kernel has no netem, so the delay of bad players is a queue in the bot.
