# Replication protocol: departures from the design, and their reasons

These were decided before any code ran. Figures that were measured later are in the entries on latency
and on the freeze.

## The first backup is a reconfiguration

Problem: the design starts a match on two hosts and reconfigures it later, which is two code paths, and
the rarely used one is the important one.

Options: (a) start both processes from step 1 and create the record first; (b) start only the primary,
in an epoch 0 that releases nothing, and get the first backup through seed-seal-claim on an absent key.

Chose (b). Every match start exercises snapshot and restore, so a program that cannot be restored fails
at `match start` and not at the first host failure. A start that fails has written nothing to the
arbiter, so there is no clean-up path. The cost is one whole snapshot per start.

## A follower has one leader for life

A backup is always the candidate that its primary seeded. So the log stream and the lease belong to the
pair of replicas and carry no epoch. The lease that a candidate grants before the claim is valid after
it, which saves one round trip of freeze. Every seeding attempt has a new replica identifier, so a late
message of an abandoned attempt needs no further filter.

The lease rule as written leaves a case open: B succeeds P and dies at once, C succeeds B, and C never
granted anything to P. B therefore asks C for a lease at least as long as its own remaining wait, and
claims only once C has granted it. For the same reason a primary returns its lease only after its own
wait has passed.

## The log goes over UDP

A TCP connection per pair of hosts needs a thread that owns it, so every record would cross threads
twice, and a lost tail segment costs the 200 ms minimum retransmission timeout, with all matches of the
pair behind it. Datagrams are steered to the owning shard by the kernel, and the core must tolerate
loss, duplication and reordering anyway. Go-back-N is enough: a tick is about three fragments.

## Spares are outside the replica state machine

A spare is only a process in the loading state, in a per-host pool. The first idea was a lock that one
seeder holds, but the holder may be on the host that has just gone silent. So a seeding displaces any
earlier writer of the same or an earlier epoch. If both members race, the displaced one moves to another
host and normally reads the winner's record first.

## A replica without a process stays as a tombstone

If both match processes are killed while both agents live, nobody else can know that the match is lost.
The replica stays, answers `Gone`, and claims the end `Lost` when the other member answers `Gone` too.
It never does so on a timeout: a partitioned member can still carry the match.
