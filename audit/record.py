"""The record of one scenario, and the messages of game.c. Times are seconds of CLOCK_REALTIME."""

import math
import struct
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

GAME_PORT = 7000
GAME_EXIT_CODE = 7
KIND_TICK, KIND_REPLY, KIND_FINAL, KIND_CORRUPT_MEMORY = range(4)
INPUT_FORMAT = struct.Struct("<4Q")
UPDATE_FORMAT = struct.Struct("<12Q")
CHANNEL_STREAM, CHANNEL_SHORT, CHANNEL_DATAGRAM = range(3)
REQUEST_FORMAT = struct.Struct("<9Q")
RESUME_LIMIT_SECONDS = 3.0


def mix_hash(previous: int, value: int) -> int:
    mixed = ((previous ^ value) * 0x9E3779B97F4A7C15 + 1) % 2**64
    return mixed ^ (mixed >> 29)


class Input(NamedTuple):
    time: float  # Taken before the first transmission.
    digest: int  # The expected input_digest after this input.


class Update(NamedTuple):
    time: float
    epoch: int  # 0 through the proxy, which hides epochs.
    is_intact: bool
    kind: int
    instance_id: int
    number: int
    tick: int
    chain: int
    entropy: int
    monotonic_ns: int
    realtime_ns: int
    player_id: int
    applied_count: int
    input_digest: int


class Packet(NamedTuple):
    """An authentic data packet of an agent, stale ones included."""

    time: float  # The kernel's receive timestamp.
    epoch: int
    number: int
    host: str
    acknowledged_count: int
    stream_length: int
    is_conflicting: bool  # Its bytes differ from earlier bytes at the same stream offset.


class ControlPacket(NamedTuple):
    """An authentic challenge or close packet of an agent, stale ones included."""

    time: float
    epoch: int
    number: int
    host: str
    close_reason: str | None = None
    acknowledged_count: int = 0


class Violation(NamedTuple):
    rule: str
    detail: str
    time: float = math.nan


class Request(NamedTuple):
    """A message of game_backend.h, as the backend received it."""

    time: float
    instance_id: int
    channel: int
    connection_index: int
    sequence: int
    tick: int
    chain: int
    received_byte_count: int
    received_digest: int
    last_error: int


@dataclass
class BackendConnection:
    requests: list[Request] = field(default_factory=list)
    sent_bytes: list[Input] = field(default_factory=list)
    is_closed: bool = False


class Members(NamedTuple):
    """The hosts of a route or a listing, with the primary first. A route has at most three."""

    epoch: int
    time: float  # When it was received. The members can change within an epoch.
    hosts: tuple[str, ...]

    @property
    def primary(self) -> str:
        return self.hosts[0]

    @property
    def backup(self) -> str:
        return self.hosts[1]


def get_seal_quorum_size(member_count: int) -> int:
    return 2 if member_count == 4 else 1


@dataclass
class Session:
    match: str
    kind: str
    player_id: int
    start_time: float
    inputs: list[Input] = field(default_factory=list)
    updates: list[Update] = field(default_factory=list)
    packets: list[Packet] = field(default_factory=list)
    routes: list[Members] = field(default_factory=list)
    close_reason: str | None = None
    has_left: bool = False
    control_packets: list[ControlPacket] = field(default_factory=list)
    # Set if the player provokes the end of its session.
    expected_close_reason: str | None = None
    # The player does not read or does not send, so P5 does not apply to it.
    exemptions: list["Interval"] = field(default_factory=list)


@dataclass
class Interval:
    """A period that applies to all of `hosts` together, and to `match` or else to every match."""

    start: float
    end: float = math.inf
    hosts: tuple[str, ...] = ()
    match: str | None = None
    epoch: int | None = None  # Limits an outage of one replica to the epoch that it served.


def covers_period(interval: Interval, match: str, start: float, end: float) -> bool:
    return interval.start < start and end < interval.end and interval.match in (None, match)


def subtract_exemptions(
    intervals: list[Interval], match: str, periods: Iterable[tuple[float, float]]
) -> Iterator[tuple[float, float]]:
    """Yields the start and length of each period, counted from when no interval applied."""
    exemptions = sorted((e.start, e.end) for e in intervals if e.match in (None, match))
    for start, end in periods:
        for exemption_start, exemption_end in exemptions:
            if exemption_start < min(end, start + RESUME_LIMIT_SECONDS):
                start = max(start, min(end, exemption_end))
        yield start, end - start


@dataclass
class Outcome:
    """What the operator commands report about a match at the end."""

    state: str = ""
    exit_status: str = ""
    drift_count: int = 0
    memory_drift_step: int | None = None
    is_drift_expected: bool = False
    is_drift_allowed: bool = False  # The scenario changed the memory of a replica.
    loss_time: float | None = None  # When the scenario left fewer members than a seal quorum.
    sent_signal_count: int = 0
    received_signal_count: int = 0
    has_exited_early: bool = False
    # What `match logs` printed while the match ran.
    log_prefixes: list[str] = field(default_factory=list)
    # The offset and the text of each chunk of output that a host had stored while the match ran.
    stored_chunks: list[tuple[int, str]] = field(default_factory=list)
    tick_logs: dict[str, str] = field(default_factory=dict)


@dataclass
class Record:
    sessions: list[Session] = field(default_factory=list)
    outcomes: dict[str, Outcome] = field(default_factory=dict)
    # The members of each match according to `match list` and the history of `match show`.
    listed_members: dict[str, list[Members]] = field(default_factory=dict)
    faults: list[tuple[float, str]] = field(default_factory=list)
    # A host, one replica or a link is certainly down.
    outages: list[Interval] = field(default_factory=list)
    # A match cannot be protected, so no new output may leave.
    holds: list[Interval] = field(default_factory=list)
    # A condition of P5 is not met.
    exemptions: list[Interval] = field(default_factory=list)
    # Violations that a scenario observed through the command line or the API.
    failed_expectations: list[tuple[str, str]] = field(default_factory=list)
    end_time: float = math.inf
    has_backend: bool = False
    backend_connections: list[BackendConnection] = field(default_factory=list)
    backend_datagrams: list[Request] = field(default_factory=list)
    # When a gateway died or began a pause of more than 4 s.
    gateway_loss_times: list[float] = field(default_factory=list)
    # A shorter pause of a gateway.
    gateway_pauses: list[Interval] = field(default_factory=list)
