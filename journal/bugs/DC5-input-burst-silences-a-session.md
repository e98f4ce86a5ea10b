# DC5: a burst of empty datagrams caused a takeover

**Found by** an independent test. One client sent 130,000 empty datagrams, which fit its window. It got no update for 2 s, and its reports of that silence replaced the primary.

**Cause.** Logged inputs were charged to the rate limit of the session, but only packets were held to it. The window held 2.6 s of that rate, and for that long the primary dropped all packets, also acknowledgements and pings.

**Fix.** Each limit holds what is charged to it. Inputs have a rate of their own, and beyond it they wait in the window until a timer resumes them.

**Rejected.**

| Option | Why not |
|---|---|
| Dropping only the stream bytes of a packet | The client would retransmit them once each round trip |
| One budget, with a lower threshold for inputs | The acknowledgements of a fast download would starve the inputs |

**Cost.** A session can use both rates at once, so the worst case is twice the work. A link has 24 more bytes.

**Test.** `a_burst_of_empty_datagrams_waits_for_its_rate_and_delays_no_update`.
