"""The barriers of a fleet benchmark, and its probes of clocks, round trips and silences."""

import json
import socket
import struct
import threading
import time
from contextlib import suppress

PORT = 7399
BEACON_PORT = 7397
# From asm-generic/socket.h; the module `socket` lacks it.
SO_TIMESTAMPNS = 35
MIN_SILENCE_SECONDS = 0.015
POLL_SECONDS = 0.4
# The number of latest probes, of which the fastest gives the offset of the clock.
CLOCK_PROBE_COUNT = 16


class Responder:
    """Answers probes with the local time. That of the coordinator also counts arrivals at barriers."""

    def __init__(self, address: str, machine_count: int) -> None:
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 21)
        self.socket.bind((address, PORT))
        # A barrier does not wait for a machine that has missed the preceding one.
        self.expected_count = machine_count
        self.arrivals: dict[str, set[str]] = {}
        self.deadlines: dict[str, float] = {}
        self.release_times: dict[str, float] = {}
        threading.Thread(target=self.answer_requests, daemon=True).start()

    def answer_requests(self) -> None:
        while True:
            with suppress(OSError, ValueError):
                payload, source = self.socket.recvfrom(256)
                sequence, name, timeout_seconds = json.loads(payload)
                release_time = name and self.record_arrival(name, source[0], timeout_seconds)
                reply = [sequence, time.time(), release_time]
                self.socket.sendto(json.dumps(reply).encode(), source)

    def record_arrival(self, name: str, address: str, timeout_seconds: float) -> float | None:
        """Returns when the barrier `name` was released, if it was."""
        arrivals, now = self.arrivals.setdefault(name, set()), time.time()
        arrivals.add(address)
        is_overdue = now > self.deadlines.setdefault(name, now + timeout_seconds)
        if name not in self.release_times and (len(arrivals) >= self.expected_count or is_overdue):
            print(f"barrier {name}: {len(arrivals)} machines at {now:.0f}", flush=True)
            self.release_times[name], self.expected_count = now, len(arrivals)
        return self.release_times.get(name)


class Beacon:
    """Sends empty datagrams to one host, and records the silences of the host that sends to this one."""

    def __init__(self, address: str, destination: str) -> None:
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 21)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.socket.bind((address, BEACON_PORT))
        self.destination = (destination, BEACON_PORT)
        self.received_at: float | None = None
        # The start and the length of each silence, by the kernel's times of arrival.
        self.silences: list[tuple[float, float]] = []

    def send_datagram(self) -> None:
        with suppress(OSError):
            self.socket.sendto(b"", self.destination)

    def receive_datagrams(self) -> None:
        with suppress(OSError):
            while True:
                seconds, nanoseconds = struct.unpack("qq", self.socket.recvmsg(1, 64)[1][0][2])
                previous, self.received_at = self.received_at, seconds + nanoseconds / 1e9
                if previous and self.received_at - previous >= MIN_SILENCE_SECONDS:
                    self.silences.append(
                        (round(previous, 3), round(self.received_at - previous, 4))
                    )


class Prober:
    """The client of other machines' responders, for one thread."""

    def __init__(self, address: str) -> None:
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((address, 0))
        self.sequence = 0

    def send_probe(
        self, address: str, barrier: str | None = None, timeout_seconds: float = 0
    ) -> tuple[float, float, float | None] | None:
        """Returns the round trip, the lead of the local clock and the release time of `barrier`."""
        self.sequence += 1
        request = json.dumps([self.sequence, barrier, timeout_seconds]).encode()
        sent_at = time.time()
        with suppress(OSError):
            self.socket.settimeout(POLL_SECONDS)
            self.socket.sendto(request, (address, PORT))
            while True:
                sequence, remote_time, release_time = json.loads(self.socket.recv(256))
                if sequence == self.sequence:
                    round_trip = time.time() - sent_at
                    return round_trip, sent_at + round_trip / 2 - remote_time, release_time
        return None

    def wait_at_barrier(
        self, coordinator: str, name: str, timeout_seconds: float, probe_seconds: float
    ) -> tuple[float, float]:
        """Returns the release time by the clock of `coordinator`, and the lead of the local clock.

        The barrier is released at the latest `timeout_seconds` after the first arrival. The probes
        of the clock continue until `probe_seconds` after the release.
        """
        probes = []
        deadline = time.monotonic() + 2 * timeout_seconds + probe_seconds
        while time.monotonic() < deadline:
            if probe := self.send_probe(coordinator, name, timeout_seconds):
                probes.append(probe[:2])
                clock_offset, release_time = min(probes[-CLOCK_PROBE_COUNT:])[1], probe[2]
                if release_time and time.time() - clock_offset >= release_time + probe_seconds:
                    return release_time, clock_offset
                time.sleep(POLL_SECONDS)
        raise TimeoutError(f"the coordinator {coordinator} has not released the barrier {name}")
