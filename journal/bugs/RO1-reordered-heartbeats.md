# RO1: reordered heartbeats count as lost (open)

**Found by** the audit, whose scenarios with reordering [broke P5 on a starved machine](../release-checks.md). Its relay [delayed plain datagrams by up to 36 s](../audit.md) in such a run, which explains those freezes without a fault of the agents.

**A fault of the detector showed beside that.** A gap in the sequence of reports counts as loss, and the late report is then dropped. With 30 ms of jitter and no loss, a host had a lossy link in 98 of 100 samples.
Its primaries then hand over, and placement avoids it. That is probably also why [the simulator detects late](../takeovers-first.md#results) with long delays.

**Attempt.** [This patch](../probes/reordered_heartbeats.patch) remembers which reports have counted as lost, and revokes the loss when one arrives. With it no sample was lossy, and a loss of 40% with that jitter still showed.
The 353 tests of the simulator passed with it. It is not applied yet, since no search of seeds and no test of lossy hosts with real agents has run with it.

**Test.** `reordered_heartbeats_are_no_loss_and_do_not_hide_one` is expected to fail.
