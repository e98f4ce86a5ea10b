# WH1: a primary that was partitioned from the gateways was never replaced

**Found by** an independent test of request histories, run by a model.

**Symptom.** The match stayed `protected` and reached no backend, although its backup could reach all gateways.

**Cause.** The backup counts unanswered joins (G4), but a gateway joins only after an invitation, and only the primary sent those.
The simulator delivered invitations across partitions.

**Fix.** The backup invites gateways too once the match has lacked one for 3 s. If only the primary's TCP path is broken, that gateway
joins and no takeover is needed. The simulator now loses an invitation on a partitioned path.

**Test.** `backup_replaces_a_primary_that_is_partitioned_from_the_gateways`.

**Cost.** A match without a gateway sends twice as many invitations.
