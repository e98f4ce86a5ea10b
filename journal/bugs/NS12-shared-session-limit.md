# The manual did not say that tokens of one player share a session limit

**Found by** an independent test of the clients, run by a model.

**Symptom.** A second token with the same `--player-id` was refused with `SessionLimit` at its first session.

**Cause and fix.** The limit counts the sessions of a player id, so that a player cannot exceed it by collecting tokens. `docs/client.md` says so. No code changed.
