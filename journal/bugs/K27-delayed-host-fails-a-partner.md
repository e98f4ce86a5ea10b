# K27: a delayed host fails a healthy partner

**Found by** the project's own measurement of [the failure timeout](../detection-timeout.md). After a lasting delay of about the timeout on all paths of one host, that host declared a healthy partner failed.

**Cause.** A new delay first shows as a gap in the received heartbeats, which the host records as noise. One delay later, the partners' reports arrive that they have not heard it.
The noise had by then raised the threshold of suspicion on some paths and not on others. Too few partners counted as silent for the host to extend its timeout.

**Fix.** For the extension, a partner counts as silent once it reports a silence of 3/5 of the base timeout, whatever the noise.

**Test.** `host_with_a_lasting_delay_fails_no_partner`, with delays from 0.9 to 2.4 times the timeout.

**Cost.** While partners in several racks report such a silence, the host needs 100 ms or 800 ms longer to detect a real failure.
