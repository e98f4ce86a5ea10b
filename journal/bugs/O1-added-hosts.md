# O1: adding hosts splits a fleet that has a key prefix

**Found by** an independent test of the operator's tools, run by a model. After a second `cluster init` as the manual describes it, a third of all listings were empty,
and one name had two matches.

**Cause.** Each call used the defaults of its own options. The added hosts got the default key prefix, state directory and limits.

**Fix.** A call reads the files that exist. It inherits what it is not given, and refuses a key prefix, a list of etcd endpoints or an address family that
contradicts a file that stays. Equal lists are not required, because etcd members are replaced one at a time. Hosts may differ in their limits, so a new host takes the most common settings.

**Test.** `init_gives_added_hosts_the_settings_of_the_fleet_and_refuses_another_arbiter`.

**Cost.** `FleetOptions::key_prefix` and `state_directory` are optional. To return a limit to its default, remove it from `agent.toml`.
