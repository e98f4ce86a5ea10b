"""Checks what the backend has recorded against the promises for outbound connections."""

import errno
from collections.abc import Iterator
from itertools import pairwise

from record import (
    CHANNEL_DATAGRAM,
    CHANNEL_SHORT,
    CHANNEL_STREAM,
    RESUME_LIMIT_SECONDS,
    BackendConnection,
    Interval,
    Record,
    Request,
    Session,
    Violation,
    covers_period,
    subtract_exemptions,
)

# The documented 6 s until the reset, and 2 s to join another gateway and connect.
GATEWAY_REPLACEMENT_SECONDS = 8.0


def spans_gateway_loss(record: Record, start: float, end: float) -> bool:
    return any(
        start < loss_time + GATEWAY_REPLACEMENT_SECONDS and loss_time < end
        for loss_time in record.gateway_loss_times
    )


def check_connection(
    record: Record, match: str, connection: BackendConnection
) -> Iterator[Violation]:
    for old, new in pairwise(connection.requests):
        if new.sequence != old.sequence + 1 or new.connection_index != old.connection_index:
            yield Violation("outbound.order", f"{new} follows {old}", new.time)
    for request in connection.requests:
        if (count := request.received_byte_count) == 0:
            continue
        sent_bytes = connection.sent_bytes
        if count > len(sent_bytes) or sent_bytes[count - 1].digest != request.received_digest:
            detail = f"the {count} received bytes are not the first {count} sent"
            yield Violation("outbound.response", detail, request.time)
            continue
        sent_time = sent_bytes[count - 1].time
        if any(covers_period(hold, match, sent_time, request.time) for hold in record.holds):
            yield Violation("outbound.commit", f"{request} left with no backup", request.time)
    if not connection.is_closed:
        yield Violation("outbound.close", f"the connection of {connection.requests[0]} is open")


def check_channel(record: Record, match: str, requests: list[Request]) -> Iterator[Violation]:
    """Every request arrives once. Only the loss of a gateway may lose one or reset a connection."""
    requests = sorted(requests, key=lambda request: request.sequence)
    if requests[0].sequence != 1 or requests[0].last_error != 0:
        yield Violation("outbound.loss", f"the first request is {requests[0]}")
    for old, new in pairwise(requests):
        detail = f"{new} follows {old}"
        is_excused = spans_gateway_loss(record, *sorted((old.time, new.time)))
        is_reconnected = new.connection_index > old.connection_index + (
            new.channel == CHANNEL_SHORT
        )
        if new.sequence == old.sequence:
            yield Violation("outbound.once", detail, new.time)
        elif new.sequence > old.sequence + 1 and not is_excused:
            yield Violation("outbound.loss", detail, new.time)
        if is_reconnected and not is_excused:
            yield Violation("outbound.reset", detail, new.time)
        if new.last_error != old.last_error and new.last_error != errno.ECONNRESET:
            yield Violation("outbound.errno", detail, new.time)
    exemptions = [*record.exemptions, *record.gateway_pauses]
    exempt_duration = GATEWAY_REPLACEMENT_SECONDS - RESUME_LIMIT_SECONDS
    exemptions += [Interval(time, time + exempt_duration) for time in record.gateway_loss_times]
    gaps = pairwise([*sorted(request.time for request in requests), record.end_time])
    for start, length in subtract_exemptions(exemptions, match, gaps):
        if length > RESUME_LIMIT_SECONDS:
            detail = f"channel {requests[0].channel} had no request for {length:.2f} s"
            yield Violation("outbound.resume", detail, start)


def check_outbound(record: Record, match: str, sessions: list[Session]) -> Iterator[Violation]:
    updates = [update for session in sessions for update in session.updates]
    instance_ids = {update.instance_id for update in updates}
    chains = {update.tick: update.chain for update in updates}
    requests = [r for r in record.backend_datagrams if r.instance_id in instance_ids]
    connection_ids = set()
    for connection in record.backend_connections:
        if connection.requests and (first := connection.requests[0]).instance_id in instance_ids:
            yield from check_connection(record, match, connection)
            requests += connection.requests
            if (first.channel, first.connection_index) in connection_ids:
                yield Violation("outbound.once", f"a second connection has {first}", first.time)
            connection_ids.add((first.channel, first.connection_index))
    for request in requests:
        if chains.get(request.tick, request.chain) != request.chain:
            yield Violation("outbound.fork", f"players saw another state: {request}", request.time)
    for channel in (CHANNEL_STREAM, CHANNEL_SHORT, CHANNEL_DATAGRAM):
        if channel_requests := [request for request in requests if request.channel == channel]:
            yield from check_channel(record, match, channel_requests)
        else:
            yield Violation("outbound.loss", f"channel {channel} has no request")
    last_tick = max((r.tick for r in requests if r.channel == CHANNEL_STREAM), default=0)
    if last_tick != max(chains, default=0):
        yield Violation("outbound.close", f"the last request is of tick {last_tick}")
