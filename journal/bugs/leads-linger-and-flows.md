# A lingering close returned at once, and UDP flows used up their limits

An independent test of outbound connections, run by a model, saw the first. The others come from reading the code.

**Cause.** The virtual kernel used `SO_LINGER` only with a time of 0. `SIOCOUTQ` counted the bytes without a credit, but the gateway credits what its
socket has accepted. So a program took a result for delivered that a stalled backend had not received. A socket also kept a flow for every address that a name
had ever had, and at 512 every `connect` failed. And flows could take all ephemeral ports of a gateway, after which no match could get a session there.

**Fix.** `close` waits for the acknowledgements of the player or the backend. Before it credits bytes in its send queue, the gateway reports the acknowledged offset.
Withholding the credit was rejected: it would cut the data in flight to a distant backend to 256 KiB. At the limit of a match, the flow that has been idle longest,
for at least 30 s, is closed. A timer was rejected, since it would drop late datagrams without need. A gateway refuses flows beyond its share of the ports.

**Tests.** Those of `behaviour/outbound/lifetimes.rs` in the kernel, `reports_its_send_queue_until_the_backend_has_acknowledged_it`,
`flows_leave_ephemeral_ports_for_the_sessions_of_matches`.

**Cost.** One `ioctl` for each credit. A lingering close takes up to 0.35 s longer than the acknowledgement. With default settings a gateway has 17,720 flows.
`dup2`, `close_range` and the exit do not linger.
