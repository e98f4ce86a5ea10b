# ZC1, ZC6: streams and flows that got no share of the gateway's session

**Found by** an independent test of the clients and connectors, run by a model.

| Id | Symptom and cause | Fix | Test |
|---|---|---|---|
| ZC1 | Beside six uploads in a `poll` loop, a seventh connection got 20 KB/s. The first sockets took every window, and the credit for the reserve of 4 KiB waited 200 ms | The gateway credits 4 KiB at once. A stream that has been passed over for a round gets a write of 64 KiB | `the_last_stream_of_a_poll_loop_gets_turns_beside_uploads` |
| ZC6 | A program that opens a socket for each datagram lost all but 64 of those sent without a gateway, since closed flows were bounded by their count | Further closed flows with one target are merged, up to 4 MiB | `the_datagrams_of_many_closed_sockets_wait_for_a_gateway` |

**Cost.** Up to four times the credits for small writes. Merged datagrams share a source port.
