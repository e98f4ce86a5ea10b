# CF2: a loss was announced minutes late after hosts had returned and failed again

**Found by** an independent test of the [backoff of the scans](../arbiter-requests.md#changes), by a model. No release has it.

**Symptom.** Two hosts were paused for minutes, returned, received a match with two copies, and were killed 6 s later. The event `lost` and `unrecorded_losses` came after 113 and 233 s, instead of within 30 s.

**Cause.** The scans backed off while two samples of the hosts, 30 s apart, were equal. Down, up and down again gave equal samples.

**Fix.** They back off only while a single host is down. Each match has members on two hosts, so a loss needs a second host that is down, or a new agent, which changes the sample.

**Rejected.** A count of the changes of health. An agent learns of other cells only from the liveness records, every 40 s on 400 hosts, and would miss the same return there.

**Cost.** With two or more dead hosts, one agent reads all matches every 30 s, as before the backoff. `host remove` ends that.

**Test.** `scans_back_off_only_while_one_host_is_down_and_nothing_changes`.
