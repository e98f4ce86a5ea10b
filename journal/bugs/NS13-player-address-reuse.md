# A new player got the address of a present one

**Found by** an independent test of the clients, run by a model.

**Symptom.** After 4,161,536 sessions, a new player appeared at the IP address of a present one, and the replies to it reached that other player.

**Cause.** The IP address was a function of the session index, which wraps. Sessions that share their player's address also use up an index.

**Fix.** From the third machine version, the kernel marks each address that a player has had. Once an index exceeds the range, a new player gets an
unmarked address. When none is left, those of forgotten players are released. A datagram goes to a session only if it has exactly that address. A plain counter of players
was rejected: the unread datagrams of a forgotten session would lose their source address in every match, and not only after the wrap.

**Tests.** `gives_unused_addresses_once_session_indexes_exceed_the_range`, `skips_present_players_once_all_addresses_are_used`.

**Cost.** One bit for each session, at most 508 KiB. After the wrap, an unread datagram of a forgotten session comes from an address that ends in 255, which no player has.
