# One IP address for each player, and tokens for some ports

## Problem

Each session had its own IP address. Mumble accepts a datagram only from the address of a TCP connection, so it answered no UDP ping. A program
also could not tell which player of the matchmaker had connected, and a player's token opened every port, a metrics port included. Player protocol 1
and its tokens had to keep working. Nothing here was measured.

## Addresses

The sessions of one `player_id` share the IP address of the first, and differ in the port. Grouping by `player_id` alone would have given all clients
of a proxy with operator credentials one address, since it uses one token, and servers limit clients by address. A token for each client would put
an API call into each join. So a token with the largest session limit stands for many clients, and the first six bytes of the salt tell them
apart. Older proxies have random salts and behave as before. The salt keeps 80 random bits.

The address of a first session is still a function of its index. The tables are consulted for a datagram only in a match in which some player has had
two sessions. The first version looked for a free port with the inverse of that function, which accepts any port as the address of a much later
session; a test found ports 1,000 higher than expected.

The program reads the `player_id` from `/proc/net/players`. A reverse DNS name would have needed no file, but costs a blocking call in most languages.

## Ports

The claims have 20 bytes on the wire, and the agent derives the secret from them, so the ports must be in them.

| Option | Why not, or why |
|---|---|
| A second protocol version with longer claims | Every client would need an update to use such a token |
| High bits of the session limit | Tokens with very large limits exist, and would be misread |
| **The top bit and the low 16 bits of the expiry** | The API cannot issue an expiry after 2262, and 65 µs of resolution do not matter |

An agent of 0.1.0 would read such a token as one that never expires and opens everything. Its secret is therefore derived with one more byte, so that
those agents reject it.
