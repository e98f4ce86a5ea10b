# BO3: a repeated `match migrate` exits with 0 and moves nothing

**Found by** an independent test, run by a model. A migration on full hosts leaves the source a later member. After a host was added, `match migrate --from` that source succeeded at once, at any later time.

**Cause.** The handler took every request for the member of the latest migration for a retry.

**Fix.** It does so only if the request could change nothing: its `to_host` has the backup, or no host is free and the migration is under 60 s old.

**Rejected.** An identifier in the request, which released commands do not send. A bound on the time alone, which leaves the wrong answer within it.

**Cost.** A retry moves the member a second time if a host has become free since. If placement then refuses that host, the retry fails after 60 s.

**Test.** `a_repeated_migration_succeeds_without_a_move_only_while_no_host_is_free`.
