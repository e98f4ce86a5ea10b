# TM2: `epoll` missed a socket whose `SO_RCVLOWAT` was lowered

- **Found by** an independent test of the virtual kernel, run by a model.
- **Symptom.** With 4 bytes queued, lowering the threshold from 100 to 1 did not make the socket ready.
- **Cause.** Readiness had come to depend on the option, but `setsockopt` notified no watcher.
- **Fix.** Setting the option on a TCP socket with enough input notifies its watchers, from machine version 3.
- **Test.** The conformance program `receive_threshold.c`.
- **Cost.** None.
