# WC4: the inputs of connections that the program had not accepted aborted the match

**Found by** an independent test of the clients and connectors, run by a model. With a memory limit of 128 MiB, 1,000 uploads of 240 KB aborted a server of 10 MiB.
With the default limit, 5,200 uploads prevented every snapshot.

**Cause.** Each session could have 256 KiB of unconsumed inputs in the match process, and their sum had no bound. Nor had the inputs that departed players left in an accept queue.

**Fix.** The primary applies back-pressure: it logs a further input of a player only while less than 4 KiB of its inputs are unconsumed.

| Unconsumed inputs of the match | That rule applies to |
|---|---|
| From 16 MiB | TCP players that the program has not accepted |
| From 64 MiB | UDP players too. Accepted connections are exempt: see [WI1 and WI3](WI1-WI3-window-of-accepted-connections.md) |

Departed players leave at most 8 MiB in an accept queue; beyond that, a connection is dropped when its player leaves. None of its inputs was acknowledged.
Refusing connections beyond the backlog of `listen` was rejected: Linux makes such a client wait, and joins arrive in batches, so `listen(5)` would refuse a lobby.

**Tests.** `the_unconsumed_inputs_of_a_match_are_bounded_and_all_arrive_later`, `departed_players_leave_a_bounded_number_of_bytes_in_an_accept_queue`.

**Cost.** While the rule applies, a player sends one input in each commit.
Each further session can still add one input, which is 16 KiB through the proxy. The other inputs, up to 256 KiB for each session, wait in the agent of the primary.
