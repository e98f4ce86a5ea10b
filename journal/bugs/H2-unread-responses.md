# H2: a client without a token exhausts the memory of an agent

**Found by** an independent test of the guards, run by a model. It sent 4,096 requests for `/openapi.json` on each of 16 HTTP/2
connections and read no response. Each connection took 170 MiB, and the agents of both members aborted.

**Cause.** The server admitted 2,048 connections of 4,096 streams before any authentication, and each stream held its own copy of the document.

**Fix.** All responses share one encoded document, and an error quotes at most 256 bytes of a path. An HTTP/2 connection that has not presented the
token gets a GOAWAY frame after 64 requests and is closed after 128, and at most 1,024 such connections exist. Clients with the token had the same
gap, with log chunks of 1 MiB: the agent counts large responses until their last byte is written, and refuses further ones beyond 256 MiB.

Rejected: a smaller `max_concurrent_streams`, since agents forward thousands of waiting requests on one connection and their health probes
would queue behind them. A bound on concurrent anonymous requests was rejected too: a response without a body leaves its handler at once, and still waits in the HTTP/2 layer.

**Tests.** `closes_a_connection_without_a_token_that_leaves_many_responses_unread`, `unread_responses_refuse_only_large_ones_until_they_are_read`.

**Cost.** A scraper on HTTP/2 reconnects after 64 scrapes. The head of an HTTP/1 request is limited to 64 KiB.
