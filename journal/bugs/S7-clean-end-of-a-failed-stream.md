# A refused join and an abortive close gave a clean end of file

An independent test of the proxy, run by a model, found both. An empty or incomplete answer looked whole.

**Cause.** The proxy closed in order at the end of a match, even if the join was refused. The virtual kernel had one output for every close.

**Fix.** The proxy resets a client that has not joined. A close with `SO_LINGER` 0, and a connection that the program does not accept, end the session without the
end frame, which every proxy turns into a reset. A new close reason was rejected, since released clients cannot parse it. A close with unread input stays
orderly, unlike on Linux: a game sends until it sees the end, so nearly every exit would be a reset.

**Tests.** `resets_a_client_that_an_ended_match_refuses`, `a_close_with_a_linger_time_of_0_aborts_the_stream`, `an_aborted_stream_gets_no_end_even_if_the_match_ends`.

**Cost.** A new step output, from machine version 3.
