"""Plants one violation at a time in a real record, and checks that the intended rule reports it."""

import copy
from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import Any

from checker import check_record
from record import (
    KIND_CORRUPT_MEMORY,
    KIND_TICK,
    ControlPacket,
    Input,
    Interval,
    Record,
    Session,
    Violation,
)

# The rule that must report a violation, and the function that plants it.
Mutation = tuple[str, Callable[[], object]]


def list_player_mutations(record: Record, session: Session) -> list[Mutation]:
    updates, packets = session.updates, session.packets
    outcome = record.outcomes[session.match]
    index = next(i for i in range(len(updates) // 2, len(updates)) if updates[i].kind == KIND_TICK)
    update, start, first_route = updates[index], session.start_time, session.routes[0]
    old_packet = next(packet for packet in packets if packet.stream_length > 0)
    log_lines = outcome.tick_logs["logs"].splitlines(keepends=True)

    def alter_update(**changes: Any) -> None:
        updates[index] = update._replace(**changes)

    def append_packet(**changes: Any) -> None:
        packets.append(packets[-1]._replace(**{"number": 2**47, **changes}))

    def delay_updates() -> None:
        updates[index:] = [later._replace(time=later.time + 3.1) for later in updates[index:]]

    def append_stale_packets() -> None:
        for offset in (1, 2):
            packets.append(old_packet._replace(time=packets[-1].time + offset))

    def backdate_last_input() -> None:
        count = next(
            u.applied_count for u in reversed(updates) if u.applied_count < len(session.inputs)
        )
        session.inputs[count] = session.inputs[count]._replace(time=start)

    def append_control_packet(**changes: Any) -> None:
        session.control_packets.append(ControlPacket(*packets[-1][:4])._replace(**changes))

    def change_close_reason() -> None:
        session.expected_close_reason = session.close_reason
        append_control_packet(number=2**47, close_reason="unknown")

    stale_commit = old_packet._replace(acknowledged_count=len(session.inputs))
    other_route = first_route._replace(hosts=("host-99", *first_route.hosts[1:]))
    repeating_route = first_route._replace(hosts=(first_route.primary,) * 2)
    other_members = {session.match: [other_route]}
    follower_outages = [Interval(start, hosts=(host,)) for host in first_route.hosts[1:]]
    return [
        ("P1.rollback", lambda: updates.insert(index, updates[index - 5])),
        ("P1.chain", lambda: alter_update(entropy=update.entropy ^ 1)),
        ("P1.memory", lambda: alter_update(kind=KIND_CORRUPT_MEMORY)),
        ("P1.commit", lambda: record.outages.extend(follower_outages)),
        ("P1.commit", lambda: record.outages.append(Interval(start, hosts=(first_route.primary,)))),
        ("P1.console", lambda: outcome.log_prefixes.append("1 0\n")),
        ("P1.console", lambda: outcome.stored_chunks.append((100, "1 0\n"))),
        ("P1.unprotected", lambda: record.holds.append(Interval(start))),
        ("P2.once", lambda: session.inputs.insert(5, session.inputs[5])),
        ("P2.once", lambda: session.inputs.pop(5)),
        ("P2.acknowledged", lambda: append_packet(acknowledged_count=0)),
        ("P2.acknowledged", lambda: append_packet(acknowledged_count=len(session.inputs) + 1)),
        ("P2.retry", lambda: session.inputs.append(Input(record.end_time, 0))),
        ("P3.order", lambda: updates.pop(index)),
        ("P3.order", lambda: updates.insert(index, update)),
        ("P3.content", lambda: alter_update(is_intact=False)),
        ("P4.fork", lambda: alter_update(chain=update.chain ^ 1)),
        ("P4.bytes", lambda: append_packet(is_conflicting=True)),
        ("P4.sender", lambda: append_packet(host="host-99")),
        ("P4.members", lambda: session.routes.append(other_route)),
        ("P4.members", lambda: session.routes.append(repeating_route)),
        ("P4.overlap", append_stale_packets),
        ("P4.stale", lambda: packets.append(stale_commit)),
        ("P4.sender", lambda: append_control_packet(host="host-99")),
        ("P4.members", lambda: setattr(record, "listed_members", other_members)),
        ("P5.input", backdate_last_input),
        ("P5.resume", delay_updates),
        ("P5.resume", lambda: setattr(record, "end_time", record.end_time + 10)),
        ("clock.order", lambda: alter_update(monotonic_ns=0)),
        ("protocol.nonce", lambda: packets.append(packets[-1])),
        ("protocol.nonce", append_control_packet),
        ("lost.restart", lambda: alter_update(instance_id=update.instance_id ^ 1)),
        ("end.updates", updates.pop),
        ("end.reason", lambda: setattr(session, "close_reason", "timeout")),
        ("end.reason", change_close_reason),
        ("end.state", lambda: setattr(outcome, "state", "lost")),
        ("end.status", lambda: setattr(outcome, "exit_status", "null")),
        ("end.status", lambda: setattr(outcome, "exit_status", '{"exited": 137}')),
        ("signal.once", lambda: setattr(outcome, "received_signal_count", 1)),
        ("drift.memory", lambda: setattr(outcome, "memory_drift_step", 1)),
        ("drift.count", lambda: setattr(outcome, "drift_count", 1)),
        ("logs.content", lambda: outcome.tick_logs.update(logs="".join(log_lines[1:]))),
        ("logs.length", lambda: outcome.tick_logs.update(logs="".join(log_lines[:-1]))),
    ]


def list_outbound_mutations(record: Record, session: Session) -> list[Mutation]:
    instance_id = session.updates[0].instance_id
    connections = [c for c in record.backend_connections if c.requests]
    connections = [c for c in connections if c.requests[0].instance_id == instance_id]
    stream = max(connections, key=lambda connection: len(connection.requests))
    short_connection = connections[len(connections) // 2]
    requests, datagrams = stream.requests, record.backend_datagrams
    index = len(requests) // 2
    datagram = next(request for request in datagrams if request.instance_id == instance_id)

    def alter_request(**changes: Any) -> None:
        requests[index] = requests[index]._replace(**changes)

    def delay_requests() -> None:
        requests[index:] = [later._replace(time=later.time + 3.1) for later in requests[index:]]

    return [
        ("outbound.once", lambda: requests.insert(index, requests[index])),
        ("outbound.once", lambda: record.backend_connections.append(short_connection)),
        ("outbound.once", lambda: datagrams.append(datagram)),
        ("outbound.order", lambda: requests.insert(index, requests.pop(index + 1))),
        ("outbound.loss", lambda: requests.pop(index)),
        ("outbound.loss", short_connection.requests.clear),
        ("outbound.reset", lambda: alter_request(connection_index=2)),
        ("outbound.errno", lambda: alter_request(last_error=1)),
        ("outbound.fork", lambda: alter_request(chain=0)),
        ("outbound.response", lambda: stream.sent_bytes.pop(5)),
        ("outbound.commit", lambda: record.holds.append(Interval(session.start_time))),
        ("outbound.resume", delay_requests),
        ("outbound.close", requests.pop),
        ("outbound.close", lambda: setattr(stream, "is_closed", False)),
    ]


def copy_match(record: Record, match: str) -> tuple[Record, Session]:
    """Returns a copy of the record of `match`, and its first direct session."""
    sessions = [
        replace(
            s,
            inputs=s.inputs[:],
            updates=s.updates[:],
            packets=s.packets[:],
            routes=s.routes[:],
            control_packets=s.control_packets[:],
        )
        for s in record.sessions
        if s.match == match
    ]
    outcomes = {match: copy.deepcopy(record.outcomes[match])}
    result = replace(record, sessions=sessions, outcomes=outcomes, holds=[], outages=[])
    result.backend_datagrams = record.backend_datagrams[:]
    result.backend_connections = [
        replace(c, requests=c.requests[:], sent_bytes=c.sent_bytes[:])
        for c in record.backend_connections
    ]
    return result, next(session for session in sessions if session.packets)


def check_planted_violations(
    record: Record, list_mutations: Callable[[Record, Session], list[Mutation]]
) -> Iterator[Violation]:
    match = max(record.sessions, key=lambda session: len({r.epoch for r in session.routes})).match
    count = len(list_mutations(*copy_match(record, match)))
    for index in range(count):
        mutated, session = copy_match(record, match)
        rule, apply_mutation = list_mutations(mutated, session)[index]
        apply_mutation()
        if rule not in {violation.rule for violation in check_record(mutated)}:
            yield Violation("checker", f"mutation {index} was not reported as {rule}")
    print(f"  checked {count} planted violations")
