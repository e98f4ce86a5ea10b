# A backlog in loopback sockets prevented every snapshot

- **Found by** an independent test of the file system and local sockets, run by a model.
- **Symptom.** With 1.1 GB unread in 440 loopback connections, a match got no spare and never resumed from a failover. Smaller backlogs froze it
  for up to 3.5 s at each snapshot.
- **Cause.** Socket queues were part of the encoded state, which is built while the match is paused and is refused above 1 GiB.
- **Fix.** A local socket or a pipe keeps 8 KiB in that state, and the rest in store pages, which travel like the program's memory. A bound on the sum of
  the queues was rejected: it would block a program that Linux lets run.
- **What remains.** The length and addresses of each unread datagram stay in the encoded state, so it still grows with millions of them.
- **Test.** `keeps_the_backlog_of_a_local_stream_out_of_the_encoded_state`, and the same for a pipe and for datagrams.
- **Cost.** A backlog above 8 KiB takes page faults, and an `madvise` when it is read. It applies from machine version 3.
