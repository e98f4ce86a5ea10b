# DC7: one player with three sessions outvoted two others

**Found by** an independent test. That player lost its downlink for 20 s, and the match had four takeovers.

**Cause.** The standby counted sessions, and the manual says players.

**Fix.** The sessions of a player id have one vote, which is a report if most of them report. A match with one such player uses the longer durations of a single player.
A token with the largest session limit is what relays and proxies with credentials issue to themselves, so each of its sessions has a vote.

**Rejected.** One vote for every id: two library clients would outvote 60 players behind a relay. Source ids as the mark of a relay: its TCP sessions have none.

**Cost.** A count sorts the sessions. It runs only while a session reports, as often as before. A proxy with a smaller token that serves all players of a match gets its takeover after 2.3 s of silence, instead of 1.75 s.

**Test.** `the_sessions_of_a_player_have_one_vote_and_those_of_a_relay_one_each`.
