# A backlog in loopback sockets prevented every snapshot

- **Found by** an independent test of the file system and local sockets, run by a model.
- **Symptom.** With 1.1 GB unread in 440 loopback connections, a match got no spare and never resumed from a failover. Smaller backlogs froze it
  for up to 3.5 s at each snapshot.
- **Cause.** Socket queues were part of the encoded state, which is built while the match is paused and is refused above 1 GiB.
- **Fix.** A local stream or a pipe keeps 8 KiB in that state, and the rest in store pages, which travel like the program's memory. A bound on the sum of
  the queues was rejected: it would block a program that Linux lets run.
- **What remains.** Local datagram sockets keep their whole queues in the encoded state, so very many full ones still reach 1 GiB.
- **Test.** `keeps_the_backlog_of_a_local_stream_out_of_the_encoded_state`, and the same for a pipe.
- **Cost.** A backlog above 8 KiB takes page faults, and an `madvise` when it is read. It applies from machine version 3.
