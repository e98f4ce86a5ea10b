# K22 and K26 stay open

## K22: a client of 0.1.0 stalls on a path of 1,280 bytes without ICMP

The fault is in the released client, which resends a lost packet of 1,400 bytes unchanged; see [path-mtu.md](../path-mtu.md). Its sender was read again for anything
that an agent could send to shorten that packet.

| Option | Why it fails |
|---|---|
| A smaller window | The window is a constant 256 KiB beyond an offset that the client never lowers |
| A smaller congestion window | It limits the number of packets, not their length |
| Acknowledging a prefix of the lost packet | The client shortens the packet, but never sends that prefix to this primary, which has none of its bytes |
| Acknowledging a suffix as a range | The client applies a range only to whole packets, so it splits none |

No fix in the agent is known. The session is closed after 15 s, and later clients stay within 1,232 bytes.

**Test.** `applies_the_inputs_of_a_player_whose_long_packets_never_arrive`, which is expected to fail.

## K26: an overloaded proxy loses datagrams

A plain UDP client has no flow control and no retransmission. If it sends more than the proxy reads, any finite buffer overflows, and the kernel drops datagrams before the
proxy sees them. So no fix is possible; a larger buffer only moves the limit and adds latency. No such input was acknowledged. A client that must lose nothing uses TCP or the
client library, whose `send_input` reports a full buffer.

**Test.** `cases/sessions/overloaded_proxy_drops_inputs.py`, which is expected to fail: 3,640 of 20,000 datagrams arrive through a stopped proxy, and all through a running one.

**The part that is fixed.** The proxy also dropped datagrams that it had read, if they did not fit the window of 256 KiB. So only 326 arrived in that case, and a running proxy
lost 858 of 12,000 in bursts of 300. They now wait in a queue of the session. The test is `forwards_a_burst_of_datagrams_that_exceeds_the_window`.

**Cost.** Up to 16 MiB for each UDP listener. The inputs of a client that keeps sending faster than the program reads are up to 4 s older.
