"""Checks a record against the promises. Every rule but P5 compares order or content, not durations."""

import json
import math
from bisect import bisect_right
from collections.abc import Iterator
from itertools import groupby, pairwise
from operator import attrgetter

from outbound_checker import check_outbound
from record import (
    GAME_EXIT_CODE,
    KIND_CORRUPT_MEMORY,
    KIND_FINAL,
    KIND_REPLY,
    RESUME_LIMIT_SECONDS,
    ControlPacket,
    Members,
    Outcome,
    Packet,
    Record,
    Session,
    Violation,
    covers_period,
    mix_hash,
    subtract_exemptions,
)

# A paused sender may emit the batch that had passed its lease check, but not keep sending.
STALE_BURST_SECONDS = 0.25
# The packet with a new route can be lost or delayed while later output arrives.
ROUTE_DELAY_SECONDS = 0.25
CLOSE_REASONS_AFTER_EXIT: dict[str, list[str | None]] = {
    "proxy-udp": [None],
    "proxy-tcp": ["end of file"],
    "direct-udp": ["ended"],
    "direct-tcp": ["ended", "end of file"],
}
CLOSE_REASONS_AFTER_LOSS: dict[str, list[str | None]] = {
    "proxy-udp": [None],
    "proxy-tcp": ["reset"],
    "direct-udp": ["lost"],
    "direct-tcp": ["lost"],
}


def check_updates(session: Session) -> Iterator[Violation]:
    for update in session.updates:
        if not update.is_intact or update.player_id != session.player_id:
            yield Violation("P3.content", f"update {update.number} is altered", update.time)
        if update.kind == KIND_CORRUPT_MEMORY:
            yield Violation("P1.memory", f"bad page checksum at tick {update.tick}", update.time)
        count = update.applied_count
        if not 0 < count <= len(session.inputs) or (
            session.inputs[count - 1].digest != update.input_digest
        ):
            detail = f"the {count} applied inputs are not the first {count} sent"
            yield Violation("P2.once", detail, update.time)
    if session.updates and session.updates[0].number != 1:
        yield Violation("P3.order", f"the first update is {session.updates[0].number}")
    for old, new in pairwise(session.updates):
        detail = f"update {new.number} (tick {new.tick}) follows {old.number} (tick {old.tick})"
        if new.tick < old.tick or new.applied_count < old.applied_count:
            yield Violation("P1.rollback", detail, new.time)
        if new.monotonic_ns < old.monotonic_ns or new.realtime_ns < old.realtime_ns:
            yield Violation("clock.order", detail, new.time)
        if new.number != old.number + 1 or new.tick != old.tick + (new.kind != KIND_REPLY):
            yield Violation("P3.order", detail, new.time)
        elif new.kind != KIND_REPLY and new.chain != mix_hash(
            mix_hash(old.chain, new.entropy), new.monotonic_ns ^ new.realtime_ns
        ):
            yield Violation("P1.chain", f"{detail} but does not extend its state", new.time)


def list_sealed_packets(session: Session) -> list[Packet | ControlPacket]:
    return [*session.packets, *session.control_packets]


def check_close_packets(session: Session) -> Iterator[Violation]:
    for packet in session.control_packets:
        expected_reason = session.expected_close_reason or packet.close_reason
        if packet.close_reason not in (None, expected_reason):
            yield Violation("end.reason", f"{packet}, expected {expected_reason!r}", packet.time)


def check_packets(session: Session) -> Iterator[Violation]:
    nonces = set()
    for sealed in list_sealed_packets(session):
        if (sealed.epoch, sealed.number) in nonces:
            yield Violation("protocol.nonce", f"{sealed} reuses a nonce", sealed.time)
        nonces.add((sealed.epoch, sealed.number))
        if sealed.acknowledged_count > len(session.inputs):
            yield Violation("P2.acknowledged", f"{sealed} covers unsent inputs", sealed.time)
    epoch = acknowledged_count = 0
    for packet in sorted(session.packets, key=lambda packet: (packet.epoch, packet.number)):
        if packet.is_conflicting:
            yield Violation("P4.bytes", f"epoch {packet.epoch} sent other bytes", packet.time)
        if packet.acknowledged_count < acknowledged_count:
            detail = f"epoch {epoch} acknowledged {acknowledged_count} inputs, then {packet}"
            yield Violation("P2.acknowledged", detail, packet.time)
        epoch, acknowledged_count = packet.epoch, packet.acknowledged_count
    for final in session.updates[-1:]:
        if final.kind == KIND_FINAL and final.applied_count < acknowledged_count:
            detail = f"{acknowledged_count} inputs acknowledged, {final.applied_count} applied"
            yield Violation("P2.acknowledged", detail)


def list_current_routes(routes: list[Members], start: float, end: float) -> list[Members]:
    """Returns those of the sorted `routes` of one epoch that were announced for a period."""
    first_index = bisect_right(routes, start, key=attrgetter("time"))
    end_index = bisect_right(routes, end + ROUTE_DELAY_SECONDS, key=attrgetter("time"))
    return routes[max(0, first_index - 1) : max(1, end_index)]


def check_output_commit(
    record: Record, session: Session, routes: dict[int, list[Members]]
) -> Iterator[Violation]:
    """No output may reflect an input that was first sent while no commit quorum could receive it.

    A commit quorum has the primary and lacks at most one member, so it has a follower of the route.
    """
    outputs = [(u.time, u.epoch, u.applied_count) for u in session.updates]
    outputs += [(p.time, p.epoch, p.acknowledged_count) for p in list_sealed_packets(session)]
    for time, epoch, count in outputs:
        if not 0 < count <= len(session.inputs):
            continue
        sent_time = session.inputs[count - 1].time
        for hold in record.holds:
            if covers_period(hold, session.match, sent_time, time):
                yield Violation("P1.unprotected", f"input {count} answered with no quorum", time)
        outages = [
            set(outage.hosts)
            for outage in record.outages
            if outage.epoch in (None, epoch)
            and covers_period(outage, session.match, sent_time, time)
        ]
        if not outages or epoch not in routes:
            continue
        current_routes = list_current_routes(routes[epoch], sent_time, time)
        if all(
            any(outage <= {route.primary, follower} for outage in outages)
            for route in current_routes
            for follower in route.hosts[1:]
        ):
            detail = f"{current_routes[-1]} answered input {count} with {outages} down"
            yield Violation("P1.commit", detail, time)


def list_freezes(record: Record, session: Session) -> Iterator[tuple[float, float]]:
    """Yields the start and length of each gap, counted from when the conditions of P5 were met."""
    times = [session.start_time, *(update.time for update in session.updates)]
    outcome = record.outcomes[session.match]
    if not (session.has_left or outcome.has_exited_early):
        times.append(max(times[-1], outcome.loss_time or record.end_time))
    return subtract_exemptions(
        record.exemptions + session.exemptions, session.match, pairwise(times)
    )


def list_input_latencies(record: Record, session: Session) -> Iterator[tuple[float, float]]:
    """Yields the start and length of the wait of the oldest input that each update adds."""
    periods = []
    applied_count = 0
    for update in session.updates:
        if applied_count < update.applied_count <= len(session.inputs):
            periods.append((session.inputs[applied_count].time, update.time))
            applied_count = update.applied_count
    return subtract_exemptions(record.exemptions + session.exemptions, session.match, periods)


def check_completion(record: Record, session: Session) -> Iterator[Violation]:
    for start, length in list_freezes(record, session):
        if length > RESUME_LIMIT_SECONDS:
            yield Violation("P5.resume", f"no update for {length:.2f} s", start)
    for start, length in list_input_latencies(record, session):
        if length > RESUME_LIMIT_SECONDS:
            yield Violation("P5.input", f"an input had no effect for {length:.2f} s", start)
    outcome = record.outcomes[session.match]
    if session.has_left:
        return
    expected_reasons: list[str | None]
    if session.expected_close_reason is not None:
        expected_reasons = [session.expected_close_reason]
    elif outcome.loss_time is not None:
        expected_reasons = CLOSE_REASONS_AFTER_LOSS[session.kind]
    else:
        expected_reasons = CLOSE_REASONS_AFTER_EXIT[session.kind]
        if not session.updates or session.updates[-1].kind != KIND_FINAL:
            yield Violation("end.updates", "the final update did not arrive")
        elif not outcome.has_exited_early and (
            (count := session.updates[-1].applied_count) != len(session.inputs)
        ):
            yield Violation("P2.retry", f"{count} of {len(session.inputs)} inputs were applied")
    if session.close_reason not in expected_reasons:
        detail = f"closed with {session.close_reason!r}, expected {expected_reasons}"
        yield Violation("end.reason", detail)


def check_stale_commits(sessions: list[Session]) -> Iterator[Violation]:
    """No epoch acknowledges an input that was first sent after a later epoch had sent a packet."""
    first_times: dict[int, float] = {}
    for packet in sorted(packet for session in sessions for packet in session.packets):
        first_times.setdefault(packet.epoch, packet.time)
    successor_times = {
        epoch: min((time for later, time in first_times.items() if later > epoch), default=math.inf)
        for epoch in first_times
    }
    for session in sessions:
        for packet in session.packets:
            if 0 < (count := packet.acknowledged_count) <= len(session.inputs) and (
                session.inputs[count - 1].time > successor_times[packet.epoch]
            ):
                yield Violation("P4.stale", f"{packet} commits after a later epoch", packet.time)


def check_epochs(sessions: list[Session], routes: list[Members]) -> Iterator[Violation]:
    senders: dict[int, str] = {}
    for route in routes:
        if senders.setdefault(route.epoch, route.primary) != route.primary:
            yield Violation("P4.members", f"{route} and the primary {senders[route.epoch]}")
        if len(set(route.hosts)) < max(2, len(route.hosts)):
            yield Violation("P4.members", f"{route} lacks a follower or repeats a host")
    for sealed in (sealed for session in sessions for sealed in list_sealed_packets(session)):
        if senders.setdefault(sealed.epoch, sealed.host) != sealed.host:
            detail = f"{sealed.host} and {senders[sealed.epoch]} send in epoch {sealed.epoch}"
            yield Violation("P4.sender", detail, sealed.time)
    first_stale_times: dict[int, float] = {}
    highest_epoch = 0
    for packet in sorted(packet for session in sessions for packet in session.packets):
        highest_epoch = max(highest_epoch, packet.epoch)
        if packet.epoch < highest_epoch and packet.stream_length > 0:
            first_time = first_stale_times.setdefault(packet.epoch, packet.time)
            if packet.time - first_time > STALE_BURST_SECONDS:
                detail = f"epoch {packet.epoch} keeps sending beside epoch {highest_epoch}"
                yield Violation("P4.overlap", detail, packet.time)


def check_history(sessions: list[Session], outcome: Outcome) -> Iterator[Violation]:
    """All players, the output and the written file must show one history."""
    updates = [update for session in sessions for update in session.updates]
    if len({update.instance_id for update in updates}) > 1:
        yield Violation("lost.restart", "players saw two instances of the program")
    chains: dict[int, int] = {}
    for update in updates:
        if chains.setdefault(update.tick, update.chain) != update.chain:
            yield Violation("P4.fork", f"tick {update.tick} has two states", update.time)
    for offset, part in [(0, prefix) for prefix in outcome.log_prefixes] + outcome.stored_chunks:
        if not all(text.startswith(part, offset) for text in outcome.tick_logs.values()):
            yield Violation("P1.console", f"the output up to {part[-30:]!r} was rolled back")
    for source, text in outcome.tick_logs.items():
        lines = text.splitlines()
        for tick, line in enumerate(lines, 1):
            if not line.startswith(f"{tick} ") or (
                tick in chains and line != f"{tick} {chains[tick]}"
            ):
                yield Violation("logs.content", f"line {tick} of {source} is {line!r}")
                break
        if outcome.loss_time is None and len(lines) != max(chains, default=0):
            detail = f"{source} has {len(lines)} ticks, players saw {max(chains, default=0)}"
            yield Violation("logs.length", detail)


def check_outcome(outcome: Outcome) -> Iterator[Violation]:
    expected_state = "ended" if outcome.loss_time is None else "lost"
    if outcome.state != expected_state:
        yield Violation("end.state", f"state is {outcome.state!r}, expected {expected_state!r}")
    elif outcome.state == "ended" and outcome.exit_status != json.dumps({"exited": GAME_EXIT_CODE}):
        yield Violation("end.status", f"exit_status is {outcome.exit_status}")
    if outcome.received_signal_count != outcome.sent_signal_count:
        detail = f"{outcome.received_signal_count} of {outcome.sent_signal_count} signals arrived"
        yield Violation("signal.once", detail)
    if outcome.is_drift_allowed:
        return
    if (outcome.drift_count > 0) != outcome.is_drift_expected:
        yield Violation("drift.count", f"drift_count is {outcome.drift_count}")
    if outcome.memory_drift_step is not None and not outcome.is_drift_expected:
        yield Violation("drift.memory", f"memory_drift_step is {outcome.memory_drift_step}")


def check_record(record: Record) -> list[Violation]:
    """Returns the first violation of each rule for each match and player."""
    found: dict[tuple[str, str], Violation] = {}

    def add_violations(subject: str, violations: Iterator[Violation]) -> None:
        for rule, detail, time in violations:
            found.setdefault((subject, rule), Violation(rule, f"{subject}: {detail}", time))

    for match, outcome in record.outcomes.items():
        sessions = [session for session in record.sessions if session.match == match]
        routes = sorted(route for session in sessions for route in session.routes)
        epoch_routes = {epoch: list(group) for epoch, group in groupby(routes, attrgetter("epoch"))}
        add_violations(match, check_epochs(sessions, routes + record.listed_members.get(match, [])))
        add_violations(match, check_stale_commits(sessions))
        add_violations(match, check_history(sessions, outcome))
        add_violations(match, check_outcome(outcome))
        if record.has_backend:
            add_violations(match, check_outbound(record, match, sessions))
        for index, session in enumerate(sessions):
            subject = f"{match} {session.kind} player {index}"
            add_violations(subject, check_updates(session))
            add_violations(subject, check_packets(session))
            add_violations(subject, check_close_packets(session))
            add_violations(subject, check_output_commit(record, session, epoch_routes))
            add_violations(subject, check_completion(record, session))
    return [*found.values(), *(Violation(*failure) for failure in record.failed_expectations)]
