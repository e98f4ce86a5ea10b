# F3 and K20: players that cannot play get no takeover

**Found by** independent tests of the history and of joins, run by a model. A cut from the players to the primary disconnected all of them after 30 s, an empty match could not be joined, and a single player waited 8 s.

**Cause.** Only connected players reported, and only the time since the latest packet of the primary.

**Fix.** A client also reports the age of an unacknowledged packet. For released clients, the backup counts the probes of players that the primary logs as idle. Unanswered joins count in a match without players.
A single player needs 1.3 s of reports if none is lost.

**Rejected.** A short wait for every single player would replace the primary of one with heavy loss. Faster pings would multiply the load after the loss of a rack.

**Tests.** `session/tests/reachability.rs`.

**Cost.** A single player that receives nothing for 2.5 s, while its packets arrive, causes needless takeovers for up to 15 s. A standby of an empty match decrypts joins. Released clients wait more than 3 s after a one-way cut.
