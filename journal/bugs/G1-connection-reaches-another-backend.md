# A connection reached another backend than its address

An independent test of outbound connections, run by a model, found it. After two names had exchanged their addresses, writes for the primary of a database
went to its replica. With 12 shuffled addresses for one name, 5% of the connections reached another host. `getpeername` hid both.

**Cause.** The kernel chose the first destination that had ever had the address. The gateway remembered only 8 addresses of its latest answer, for ever,
and replaced any other address by the present ones of the name.

**Fix.** The kernel chooses a destination that is an IP address, or else the name with the latest answer. The gateway allows an address that it has answered to
this match in the last 60 s, or that a new lookup has at any position, and refuses every other. The one exception is `localhost`: the `/etc/hosts` of a match has
both families, so a family that the gateway lacks leads to the other. Allowing every address that was ever answered was rejected, since it can pass to a stranger.

**Tests.** `an_address_belongs_to_the_name_with_the_latest_answer_and_keeps_its_flow`, `allows_the_addresses_of_every_answer_until_it_expires`,
`connects_only_to_the_destinations`.

**Cost.** A program that keeps an address after its name has lost it gets `ENETUNREACH`, and must resolve the name again.
