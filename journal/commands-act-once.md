# Commands act once, and a frozen match can be stopped

## Problem

The client repeats a request on another agent when one is slow or dies, and the serving agent repeats a signal to each new
primary. Nothing identified the request, so `match stop` delivered SIGTERM up to four times (`cases/faults/stop_twice.py`).
Many servers treat a second SIGTERM as "exit without saving".

`match stop` also returned success as soon as a match was *listed* as lost. That state is derived from expired liveness records
and is not final: when both paused hosts returned, the match played on (`stop_while_paused.py`). A match that waited for a host
could not be stopped at all, because a signal needs a commit.

## Signals

| Option | Result |
|---|---|
| Remember requests in the serving agent | Lost with that agent, which is the usual reason for a retry |
| Remember them in the arbiter | The write and the delivery are two steps, so a crash between them repeats or loses the signal |
| An identifier in the log, beside the signal | Chosen. A primary knows a signal exactly if its state has the effect of it |

- The identifier travels in the `Idempotency-Key` header, and the identifier of the match in the query. Agents of 0.1.0 refuse an
  unknown field in a body, so a field there would have broken the command during an upgrade.
- All stops share two fixed identifiers. A script that runs `match stop` again after an error then needs no key either.
- Each signal gets a step of its own. The earlier bit mask merged two requests for the same number, although both had succeeded.
- The history has 1,024 entries. Dropping the oldest without a condition would end the guarantee silently under a flood, so a
  new signal is refused while the oldest is under five minutes old.
- A signal also goes through the host of the backup. An agent that was cut off from the primary alone would otherwise take a match
  that plays for frozen, and abort it without a SIGTERM.
- A signal that ends the match can remove the replica before the commit is reported. The end record has the latest identifier.

## Frozen matches

A match does not read its record while it plays, so an end that another agent writes does not stop it.

| Option | Result |
|---|---|
| Every primary reads its record periodically | 2,000 reads a second for 60,000 matches at an interval of 30 s, and 30 s of play after a stop |
| A key for each host, which it polls | 400 reads a second, and the record and the key are two writes |
| The serving agent writes the end, then tells the members | It can die in between |
| A member records the end itself; the serving agent does so only if no member can be running | Chosen. No idle load |

One member suffices, since the other can send nothing without it. "No member can be running" means that each is gone or on a host
whose liveness record has expired. Such a host notices the lapse when it next renews the record, and then reads the records of
its primaries, 20 ms apart: after an outage of the arbiter all hosts do that at once. The same read ends a match that was removed
while it was listed as lost. Until the returning primary reaches the arbiter, two members that both return still serve players.

A program whose SIGTERM could not be committed gets no SIGKILL either, which would wait just as long. Its files are saved as they are.

## Late starts

A host that paused after it had launched a program, and before its first claim, recreated the match when it woke: the client had started
it elsewhere, and had stopped and removed it. The first claim only required an absent record. `late_starts.rs` showed it at the first run. The same held for a
claim whose reply was lost, and for a request that waited in the socket of a paused agent.

| Option | Result |
|---|---|
| A deadline in the request | It needs equal clocks on clients and hosts, and a pause can follow the check |
| The existing fence of the key, from the start of the request | A fence is shared by 1/4,096 of all keys. At 50 deletes a second, half of the starts that take a minute would fail |
| A tombstone for each name | Unbounded, or it needs a collector and a limit on the length of a pause |
| A log of the last eight removals for each of 4,096 hashes | Chosen. It is bounded, and exact for about half an hour of the largest fleet. An older start is refused, which is safe |

The client reads the generation before its first attempt, since any agent may be the one that pauses. That adds one request and two reads to a start, and a
read and a write to a removal. The check of the log and the creation are atomic through the fence, because a removal is logged before its delete.

All other writes of a match record expect a revision, and revisions never repeat. The status did not: a late one could outlive its match, or replace that of a
later match with the name. Its writer now reads the match record unless the stored status is its own.
