# TO4: adding a host split a fleet whose host directories had been moved

**Found by** an independent test of the operator's tools, run by a model. The new host got the default key prefix, and `admin.toml` kept only its endpoint.

**Cause.** The settings of a fleet come from `hosts/`, and an empty one counted as a new fleet.

**Fix.** The call fails if `admin.toml` exists and no host does. A copy of the settings in `authority/` was rejected, since existing fleets lack it.

**Test.** The test of added hosts in `commands/cluster.rs`.

**Cost.** Such a fleet needs one `agent.toml` back. A host whose directory is absent still leaves `admin.toml`, as a retired one should.
