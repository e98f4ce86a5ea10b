# NS6: `MSG_FASTOPEN` ends the match with SIGPIPE

**Found by** an independent test of the gateway, run by a model. A program with a fallback for `EOPNOTSUPP` ended with signal 13.

**Cause.** The flag was ignored, so the call wrote to a socket without a connection.

**Fix.** From the third machine version the call fails with `EOPNOTSUPP`, as on Linux with the feature turned off, and is reported as unsupported.

**Test.** `refuses_tcp_fast_open_without_a_signal`. **Cost.** None.
