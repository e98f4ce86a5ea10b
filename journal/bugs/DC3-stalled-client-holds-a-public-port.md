# DC3: one stalled TCP client made a public port dead for the next match

**Found by** an independent test, with no fault in the fleet. A client went offline, or stopped reading, as its match ended. The next match with that port was not served for 813 s, or for as long as the test ran.

**Cause.** A retired listener kept its listening socket until its last session was gone, and an ended session waits for its send queue without a limit. That outlasts the quarantine of 2 minutes.

**Fix.** The listening socket is closed at the retirement. Accepted connections do not need it, and with `SO_REUSEADDR` they do not prevent a new listener. A UDP session ends with its match, so its socket stays as it was.

**Rejected.** A limit on the wait of the ended session, which would cut the stream of a slow reader.

**Test.** `a_retired_tcp_listener_frees_its_port_while_a_session_remains`.
