# Crates for hand-written plumbing

A review named five crates that might replace hand-written code. The rule was to adopt one only if it deletes code and changes no behaviour.
**None qualified.** The verdicts come from reading the code; nothing was built or timed.

| Candidate | The code that it would replace | Verdict |
|---|---|---|
| `backon` | Four loops of the agent and the gateway double a delay, in three lines each | Rejected. A builder is no shorter. One loop also repeats after a success, one reconnects once its delay has reached the bound, and one shares its delay and deadline between calls |
| `sd-notify` 0.5.1 | 12 lines in `daemon.rs` of the operator crate | Rejected. It was used once, and [took `@NAME` for a path](bugs/leads-gateways-and-readiness.md). This version still does |
| `netlink-packet-sock-diag` | `peer_socket.rs` | Obsolete: [half-closed sessions](half-closed-sessions.md) removed that lookup |
| `quinn-udp` 0.6.3 | Parts of the 781 lines of `udp/` in the network crate | Rejected. It calls `sendmsg` for each destination, where one `sendmmsg` now serves all players of a flush. The steering filters would stay too |
| `simple-dns` 1.0.0 | 93 lines in `dns.rs` of the kernel crate | Rejected. A program sees the bytes of a response, so a replay needs them unchanged by any update of a dependency |

## Duplicates and code for old releases

- The estimator of RFC 6298 exists twice. The one for followers discards outliers and gives leases, and the one for players gives retransmission timeouts. They share only the update of two averages, so both stay.
- A search for six or more equal lines among those added since `fea19856` found, outside tests, derive lists, signatures, constants, command-line fields and the setup of two benchmarks and of scripts. It found no product logic to merge.
- Each branch that names release 0.1.0 serves stored data: its recordings, its results, or the derivation of tokens that are already issued. None can go.
