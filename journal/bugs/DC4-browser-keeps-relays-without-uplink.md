# DC4: a browser stayed with two relays that could not reach the agents

**Found by** an independent test. Two of three relays lost their path to the agents. The session never tried the third, and ended as `idle_timeout`.

**Cause.** A link was judged only by its keepalives, which the relay answers itself.

**Fix.** After 3 s without an answer of any agent, the unused link is replaced by the next URL, and again 3 s after that has opened. Agents answer locate requests in a freeze, at least every 2 s, so a freeze causes no reconnects.

**Rejected.** Any packet of an agent as the proof, which was the first attempt: in the case only the uplink fails, and updates still arrive. The silence of the primary as the trigger: all browsers of a frozen match would repeat their TLS handshakes. Replacing the active link: it may be the only one that works once the fault ends.

**Tests.** `clients/javascript/test/relays.test.ts`.
