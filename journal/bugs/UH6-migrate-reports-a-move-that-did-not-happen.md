# UH6: `match migrate` succeeded although no migration had moved the member

**Found by** an independent test that checked the histories of commands, run by a model.

**Cause.** The command took any removal of the replica as its success, also a crash after which the repair used the same host. It also succeeded
whenever the match had no member on `from_host`, so that a retry was harmless: after a failover, and for a host that never had one.

**Fix.** It fails if the record has a member on that host afterwards, or if a failover has replaced the member. Without a member there at the start, it succeeds
only if the status reports a planned move off that host. Two related leads are fixed too:

- The withdrawal of one request cancelled all others for that replica, such as that of a drain, for 60 s. The latest remaining request now takes effect.
- A request whose `to_host` has received the other member is withdrawn at once.

**Tests.** `fails_if_a_repair_returns_the_member_to_its_host`, `fails_if_no_migration_has_moved_the_member`, `continues_when_another_request_for_the_member_is_withdrawn`.

**Cost.** A retry waits up to 3 s for the status. After two further reconfigurations the report has left the status, and the retry fails with the current members.
