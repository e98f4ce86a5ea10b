# A match record with four members, beside agents that know two

All releases of a fleet share the arbiter. An agent of `fea19856` drops unknown fields when it writes a record, and records a loss
once the hosts of `primary` and `backup` have been restarted or removed. It does so during any listing.

## Options

Each record below named two removed hosts and then two live ones. It was stored in the etcd of a cluster of that release, which then ran
`match list`, `show`, `token`, `stop` and `remove`, and for version 3 also `match start` with the same name and a drain.

| Encoding | What the old agent did |
|---|---|
| Version 1, with an added field for further followers | **The first `match list` recorded the match as lost**, and `match remove` deleted it |
| Version 1, as a longer array | Wrote nothing. The error was "malformed arbiter record: trailing characters" |
| **Version 3** | Wrote nothing. The error was "arbiter record has format version 3; this release reads version 1". The listing omits the match |

Not built:

- *Treat an end without the new fields as void.* The old agent has by then told clients that the match is lost, and may have deleted the record.
- *A second key for old readers.* It doubles the writes of every claim, and the old agent would record the loss there.
- *Name a host that is always live as `backup`.* It needs a fake host in every listing, and reports a wrong backup.

No readable encoding can work: the old agent decides on two hosts, and the record cannot change at the moment at which they die.

## Choice

A record is written as version 1 whenever an old reader interprets it correctly: two members, and no mark that it would drop. Otherwise it is version 3.
Version 2 is taken by the pointers to arbiter shards. So an old agent cannot damage or end a match with more members, and reports nothing false about it.

It does omit that match from its listing, and refuses commands for it. To keep scripts working through any agent during an upgrade, a primary should aim for two members
while an agent of that release is registered and up; see [the switch](quorum-switch.md). Version 3 is then only the safeguard for an old agent that returns.

Version 3 has no earlier readers, so its members are arrays even with a zone. With the names of a fleet of 400 hosts, a record grows from 435 to 685 bytes.
The effect on the rate of claims is not measured.

## Generations and causes

A generation is the epoch divided by 2²⁸, and no field. Every comparison of epochs, also in released clients, then orders generations too. A player packet has 40 bits
for the epoch, which leaves 4,095 generations. A new generation *adds* 2²⁸: rounding up would give the rival primaries of two epochs the same number, and that number is part of a nonce.

`ReconfigurationCause` keeps its six variants, because released commands parse it in the history of a match. The finer `TakeoverCause` travels only between replicas.
