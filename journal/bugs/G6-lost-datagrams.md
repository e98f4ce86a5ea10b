# Datagrams were lost beside uploads, and to a dual-stack name

An independent test of outbound connections, run by a model, found both.

**Cause.** The kernel dropped a datagram whenever streams had filled the window of the session. And the program sorted an answer by its virtual interface, so it
preferred an IPv6 address to which the gateway had no route.

**Fix.** A datagram waits for the window, within the 256 KiB of its flow, and leaves before further stream data. A close sends it at once, since the exit may follow.
Sending regardless of the window was rejected, since 512 flows could exceed the backlog of a session. The gateway omits addresses without a route, unless none has one.

**Tests.** `datagrams_wait_for_the_window_of_the_session_or_for_their_close`, `omits_addresses_without_a_route_if_another_has_one`.

**Cost.** One UDP socket for each address of a lookup, which sends nothing.
