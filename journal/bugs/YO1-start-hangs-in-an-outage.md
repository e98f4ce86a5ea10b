# YO1: `match start` hung for a whole outage of the arbiter

**Found by** an independent test of the operator's tools, run by a model. Six of eight commands had no answer 150 s after etcd was killed.

**Cause.** Once its first claim is sent, a replica cannot abandon its start, and the request waited for that replica. It did the same if the match lost its backup during the start, and could not be repaired.

**Fix.** The request fails with `timeout` after 10 s without an answer to the claim, or 30 s without a repair. The start continues, and the error says so.

**Tests.** `a_start_whose_claim_gets_no_answer_reports_an_unknown_outcome`, `a_start_returns_if_its_match_loses_the_backup_and_cannot_be_repaired`.

**Cost.** A start that meets a longer outage must be repeated.
