# `systemctl restart` succeeded although the agent could not start

**Found in** the project's own journal (`operator-trial.md`).

**Symptom.** With unreadable credentials, the command succeeded while the agent failed every second.

**Cause.** The units had `Type=simple`, so the start was complete at the fork.

**Fix.** The agent and the gateway have `Type=notify`, and report when they are ready.

**Test.** `agent_reports_its_readiness_to_systemd`. It receives the report on a socket of its own, without systemd.

**Cost.** `systemctl start` waits for the arbiter.

A record of another version does not fail a listing, as `docs/arbiter.md` claimed. It is logged and omitted:
`a_listing_deletes_a_pointer_without_a_record_and_omits_another_version`.
