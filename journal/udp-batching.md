# UDP batching and steering

## Problem

A host receives 300,000 packets/s and sends as many. One socket and thread cannot, and handing packets between
threads costs wake-ups.

## Measurements

`cargo bench --profile dev -p understudy-network --bench udp_batching`: 400-byte packets on loopback, where a
send includes delivery. The range of three medians per packet, on a busy 32-core AMD EPYC VM with Linux 7.3.

| Method | Send | Receive |
|---|---|---|
| `sendto` and `recvfrom` | 4.5 to 4.9 µs | 0.67 to 0.73 µs |
| `sendmmsg` and `recvmmsg`, 64 a call | 3.9 to 4.9 µs | 0.50 to 0.69 µs |
| The same, with 4 packets per GSO message | 1.6 to 2.0 µs | 0.49 to 0.70 µs |
| The same, with 64 packets per GSO message | 0.63 to 0.72 µs | 0.60 to 0.67 µs |
| Sealing and opening a peer datagram | 0.22 to 0.23 µs | 0.26 to 0.28 µs |

I expected more from `sendmmsg`: it gains 0 to 14%, because the cost is the path through the stack and not the
system call. GSO passes the stack once and gains 2.5 to 7 times, but only for consecutive packets to one destination,
such as a long log record or a stream. The updates of a tick go to 64 different players and gain nothing.

By extrapolation, 300,000 packets/s each way cost about 1.4 cores to send and 0.2 to receive, so the work has to
be sharded. A real network interface is not measured. Going lower needs a kernel bypass such as AF_XDP, which
needs privileges and was not tried.

## Steering

`SO_REUSEPORT` with three instructions of classic BPF delivers each packet to the shard of its match. Heartbeats
get a socket of their own, so that they never queue behind logs.

- The first socket binds without `SO_REUSEPORT` and sets it afterwards. Otherwise a second agent of the same user
  would silently join the group and take a part of the traffic.
- A GSO message that stays inside one kernel is steered as a whole, by its first segment. Packets are therefore
  merged only if their kind and match id agree.
- The kernel refuses a GSO segment above the path MTU, where it would fragment a single packet. A refused message
  is resent as single packets; the UDP tests pass in a network namespace with an MTU of 1,300.
