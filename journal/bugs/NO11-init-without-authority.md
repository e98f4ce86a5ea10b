# NO11: `cluster init` without `authority/` replaces the secrets in `admin.toml`

**Found by** an independent test of the operator's tools, run by a model. The command succeeded, and every later one failed with an invalid certificate.

**Cause.** Any missing secret was generated.

**Fix.** If the output directory has a host or an `admin.toml`, a missing secret is an error, and nothing is written.

**Test.** `init_gives_added_hosts_the_settings_of_the_fleet_and_refuses_another_arbiter`. **Cost.** None.
