# The event log

## Problem

A matchmaker learned of an end by polling, or by one `logs --follow` for each match. A stream must be resumable on any agent, and miss no end. The largest fleet has about 130 events a second, and 3,000 at once when a rack dies.

## The order of events

| Option | Verdict |
|---|---|
| A watch on the match records | Not built. It carries every claim, needs a cursor for each shard, and ends at etcd's compaction after 5 minutes. The built-in arbiter has none |
| Consecutive numbers, by compare-and-swap | Not built. 400 writers would conflict, worst after the loss of a rack, and each allocation would join them |
| One range, read by revision | Not built. etcd loads the whole range before it filters, so each poll would read 250,000 keys |
| Segments of about 256 events, ordered by revision within each | Chosen. A writer only requires that its segment is current, so writers never conflict |

One batch has one revision, so a cursor also counts the events of its revision. The first version applied the revision of a cursor to later segments too. A reader that has read the head just before a segment
is closed has a later revision than the first events of the next one, and would have skipped them. The revision now filters only the segment of the cursor.

## Ends

The claim that records an end cannot write its event: the record may be in another shard, and no takeover should depend on shard 0. So the event is derived from the record. The key `announced/NAME` says what the log
has of a match, and is written in one transaction with the events, so any agent can announce, and each event appears once.

| Who announces an end | Covers |
|---|---|
| The member that records it, at once | The usual case |
| The other members, after 2 to 4 s | Its death, or its loss of the arbiter |
| The scan for lost matches, which runs after a restart and every 30 s while a host is down | The death of all members |
| Whoever deletes the record, first | Everything else |

A match whose hosts are only silent is listed as lost without a record of that. Waiting for the final loss would hide it until an operator acts, so it gets an event with `is_final` false.

## Cost

`cargo bench -p understudy --bench operator_api -- --etcd --record-count 30000`, in turn on an idle VM. The commits differ in much more than events, so this only bounds their cost.

| | Release 0.2.0, without events | With events |
|---|---|---|
| Starts a second | 73, 155, 140 | 177, 185, 163 |
| Median start, ms | 624, 677, 773 | 681, 655, 730 |
| Median listing of 30,000, ms | 294, 319, 338 | 559, 429, 427 |

Starts show no cost. Listings take a third longer. A listing reads no event, and the cause is not isolated.
