# CN1, CN2: a socket whose writes failed while it looked healthy

**Found by** an independent test of the connectors, run by a model: `cases/connectors/departing_client_kills_match.py` and `reset_client_spins_server.py`.

**Symptom.** One TCP client that quit with an unread update killed the match with `SIGPIPE`, in a server that reads until `EAGAIN` before each write. With a blocked upload, `poll` gave `POLLOUT`
alone and each write failed, so every replica spun.

**Cause.** `UpdatesRefused` failed writes at once. `read` and `poll` learned of the reset only from the leave, which follows the upload. Linux has no such state.

**Fix,** from `MachineVersion::Fifth`, in `net/pending_reset.rs`. The reset stays hidden: the socket is one whose peer reads all bytes, with a full send buffer emptied after 1 ms. The leave reports it. If the inbox has unread bytes and
neither a read nor an input for 250 ms, the whole reset is reported earlier, to `poll`, `write`, `SO_ERROR` and `getpeername` alike. After a FIN that needs unacknowledged bytes, since a keepalive of the proxy also draws a reset.

| Option | Verdict |
|---|---|
| Discard writes until the leave | A program that only writes would never learn of a client whose upload exceeds the window (QC3) |
| Report the reset whenever the inbox is not empty | A program that reads steadily and closes at `POLLHUP` would lose the rest of an upload that it got before |
| Log the refusal only under back-pressure | The proxy acknowledges the updates that it discards, so `SIOCOUTQ` and `SO_LINGER` would call them delivered. The state would also remain for large uploads |
| Cut the upload once the reset is reported, as Linux does | It loses data that the manual promises to keep |
| A peer that has stopped reading | The first fix. An independent test found that a tick with blocking writes then froze for 9 s while another thread read the upload (BF4) |
| Discard writes without the delay of 1 ms | A loop that writes until its first error would never let the step end that precedes the leave |
| Block a non-blocking read until the rest arrives | One client could stall the tick |

**What differs from Linux.** Each state is one of Linux, but one transition is not: a program that has seen the early reset and then empties its inbox gets a healthy socket again, and the rest of the upload.

**Cost.** A program that only writes gets its error 250 ms later, and one that reads slowly only after the upload. Reads and writes test one more field.

**Tests.** `matches_linux_on_departing_players` compares 28 states of a departure with Linux, in all 2,401 orders of four out of seven syscalls. `refused_updates.rs` has the timeouts, and the behaviour of the fourth machine.
