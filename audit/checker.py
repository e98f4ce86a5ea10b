"""Checks a record against the promises. Every rule but P5 compares order or content, not durations."""

import math
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

from record import (
    GAME_EXIT_CODE,
    KIND_CORRUPT_MEMORY,
    KIND_FINAL,
    KIND_REPLY,
    Interval,
    Members,
    Outcome,
    Record,
    Session,
    mix_hash,
)

RESUME_LIMIT_SECONDS = 3.0
# A paused sender may emit the batch that had passed its lease check, but not keep sending.
STALE_BURST_SECONDS = 0.25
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


class Violation(NamedTuple):
    rule: str
    detail: str
    time: float = math.nan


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


def check_packets(session: Session) -> Iterator[Violation]:
    epoch = acknowledged_count = 0
    nonces = set()
    for packet in sorted(session.packets, key=lambda packet: (packet.epoch, packet.number)):
        if packet.is_conflicting:
            yield Violation("P4.bytes", f"epoch {packet.epoch} sent other bytes", packet.time)
        if (packet.epoch, packet.number) in nonces:
            yield Violation("protocol.nonce", f"{packet} reuses a nonce", packet.time)
        nonces.add((packet.epoch, packet.number))
        if packet.acknowledged_count < acknowledged_count:
            detail = f"epoch {epoch} acknowledged {acknowledged_count} inputs, then {packet}"
            yield Violation("P2.acknowledged", detail, packet.time)
        epoch, acknowledged_count = packet.epoch, packet.acknowledged_count
    for final in session.updates[-1:]:
        if final.kind == KIND_FINAL and final.applied_count < acknowledged_count:
            detail = f"{acknowledged_count} inputs acknowledged, {final.applied_count} applied"
            yield Violation("P2.acknowledged", detail)


def check_output_commit(
    record: Record, session: Session, members: dict[int, Members]
) -> Iterator[Violation]:
    """No output may reflect an input that was first sent while the backup could not receive it."""
    outputs = [(u.time, u.epoch, u.applied_count) for u in session.updates]
    outputs += [(p.time, p.epoch, p.acknowledged_count) for p in session.packets]
    for time, epoch, count in outputs:
        if not 0 < count <= len(session.inputs):
            continue
        sent_time = session.inputs[count - 1].time
        for hold in record.holds:
            if covers_period(hold, session.match, sent_time, time):
                yield Violation("P1.unprotected", f"input {count} answered with no backup", time)
        for outage in record.outages if epoch in members else []:
            is_member = {members[epoch].primary, members[epoch].backup}.issuperset(outage.hosts)
            is_affected = is_member and outage.epoch in (None, epoch)
            if is_affected and covers_period(outage, session.match, sent_time, time):
                detail = f"{members[epoch]} answered input {count} with {outage.hosts} down"
                yield Violation("P1.commit", detail, time)


def covers_period(interval: Interval, match: str, start: float, end: float) -> bool:
    return interval.start < start and end < interval.end and interval.match in (None, match)


def list_freezes(record: Record, session: Session) -> Iterator[tuple[float, float]]:
    """Yields the start and length of each gap, counted from when the conditions of P5 were met."""
    times = [session.start_time, *(update.time for update in session.updates)]
    outcome = record.outcomes[session.match]
    if not (session.has_left or outcome.has_exited_early):
        times.append(max(times[-1], outcome.loss_time or record.end_time))
    exemptions = sorted(
        (e.start, e.end) for e in record.exemptions if e.match in (None, session.match)
    )
    for start, end in pairwise(times):
        for exemption_start, exemption_end in exemptions:
            if exemption_start < min(end, start + RESUME_LIMIT_SECONDS):
                start = max(start, min(end, exemption_end))
        yield start, end - start


def check_completion(record: Record, session: Session) -> Iterator[Violation]:
    for start, length in list_freezes(record, session):
        if length > RESUME_LIMIT_SECONDS:
            yield Violation("P5.resume", f"no update for {length:.2f} s", start)
    outcome = record.outcomes[session.match]
    if session.has_left:
        return
    if outcome.loss_time is not None:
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


def check_epochs(sessions: list[Session], members: dict[int, Members]) -> Iterator[Violation]:
    for route in (route for session in sessions for route in session.routes):
        if route != members[route.epoch] or route.primary == route.backup:
            yield Violation("P4.members", f"{route} and {members[route.epoch]}")
    senders = {epoch: route.primary for epoch, route in members.items()}
    first_stale_times: dict[int, float] = {}
    highest_epoch = 0
    for packet in sorted(packet for session in sessions for packet in session.packets):
        if senders.setdefault(packet.epoch, packet.host) != packet.host:
            detail = f"{packet.host} and {senders[packet.epoch]} send in epoch {packet.epoch}"
            yield Violation("P4.sender", detail, packet.time)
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
    elif outcome.state == "ended" and str(GAME_EXIT_CODE) not in outcome.exit_status:
        yield Violation("end.status", f"exit_status is {outcome.exit_status}")
    if (outcome.drift_count > 0) != outcome.is_drift_expected:
        yield Violation("drift.count", f"drift_count is {outcome.drift_count}")


def check_record(record: Record) -> list[Violation]:
    """Returns the first violation of each rule for each match and player."""
    found: dict[tuple[str, str], Violation] = {}

    def add_violations(subject: str, violations: Iterator[Violation]) -> None:
        for rule, detail, time in violations:
            found.setdefault((subject, rule), Violation(rule, f"{subject}: {detail}", time))

    for match, outcome in record.outcomes.items():
        sessions = [session for session in record.sessions if session.match == match]
        members = {route.epoch: route for session in sessions for route in session.routes}
        add_violations(match, check_epochs(sessions, members))
        add_violations(match, check_history(sessions, outcome))
        add_violations(match, check_outcome(outcome))
        for index, session in enumerate(sessions):
            subject = f"{match} {session.kind} player {index}"
            add_violations(subject, check_updates(session))
            add_violations(subject, check_packets(session))
            add_violations(subject, check_output_commit(record, session, members))
            add_violations(subject, check_completion(record, session))
    return [*found.values(), *(Violation(*failure) for failure in record.failed_expectations)]
