# S5 and a part of K18: a blocking `sendfile` or `sendmmsg` is short

**Found by** an independent test of the clients, run by a model (`sendfile`), and the design review in this journal (`sendmmsg`). A blocking `sendfile` of 600,000 bytes sent 212,992.

**Cause.** A blocked syscall is repeated with one count as its progress. These two have more state, so a write that blocked after some bytes ended the call.

**Fix.** From the third machine version `sendfile` advances its offsets in each attempt and keeps the total, so a signal leaves them consistent. It also goes on beyond 1 MiB,
except to a standard stream. `sendmmsg` keeps the number of messages and the length of a partial one. UDP never blocks, so after 1 MiB of datagrams the call yields with a deadline that has passed,
which keeps the bound on the output of one attempt.

**Tests.** `tests/behaviour/batches.rs` of the kernel. `counts_messages_when_a_batch_fills_a_stream` asserted the short count, and checks it on the second machine. **Cost.** None.
