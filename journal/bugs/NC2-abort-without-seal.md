# A match played on while its abort was being recorded

Found by an independent test of the core, run by a model.
A player received 23 further ticks and an exit status. The record said `aborted`, and `match logs` lacked those ticks.

**Cause.** The claim of an abort fixed the outcome and the lengths, but the member went on committing while the arbiter was slow.

**Fix.** A member with such a claim commits, acknowledges and sends nothing until it knows the outcome. The claim of a committed exit does not seal: nothing can contradict it, and the backup
would replace a primary that waits for its disk.

**Tests.** `match_does_not_play_on_while_its_abort_is_claimed`. The simulator checks every recorded abort against the exit statuses that players were sent.

**Cost.** None.
