"""Samples the counters of one machine during a fleet benchmark."""

import math
import os
import re
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from itertools import cycle
from pathlib import Path

from fleet_network import Beacon, Prober

STALL_PROBE_SECONDS = 0.005
MIN_STALL_SECONDS = 0.010
# The interval between samples around a failure. It is 1 s at other times.
FINE_INTERVAL_SECONDS = 0.025
FINE_WINDOW_SECONDS = (-0.1, 1.2)
# Each address is probed once in this time.
PROBE_CYCLE_SECONDS = 15
TICK_MICROSECONDS = 1_000_000 // os.sysconf("SC_CLK_TCK")

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
# The groups of the threads of an agent, by the start of their names. Other threads are `daemon`.
THREAD_GROUPS = {"shard-": "shards", "heartbeats": "heartbeats", "agent-copy": "copies"}
METRIC_PATTERN = re.compile(
    r"^(?:understudy_(?:replicas|underreplicated_primaries|unstaged_primaries|dropped_packets_total"
    r"|takeovers_total"
    r"|etcd_requests_total|sent_packets_total|sent_bytes_total|partners)"
    r"|etcd_server_(?:is_leader|leader_changes_seen_total|proposals_committed_total)"
    r"|etcd_disk_(?:wal_fsync|backend_commit)_duration_seconds_(?:sum|count)"
    r"|etcd_mvcc_(?:put|range)_total)\b.*",
    re.MULTILINE,
)


def read_optional_file(path: str) -> str:
    with suppress(OSError):
        return Path(path).read_text()
    return ""


def list_threads(process_id: int) -> list[tuple[str, str]]:
    """Returns the directory and the name of each thread."""
    directories = map(str, Path(f"/proc/{process_id}/task").glob("*"))
    return [(it, read_optional_file(f"{it}/comm")) for it in directories]


class Sampler:
    """Each row of `counters` has the time, and the growth of each counter since the preceding row.

    Times of CPUs and threads are in microseconds. `GROUP_run` is the CPU time of some threads, and
    `GROUP_wait` their time in run queues.
    """

    def __init__(
        self, get_daemon_id: Callable[[], int | None], tunnel_names: list[str], device: str
    ) -> None:
        self.device = device
        self.get_daemon_id = get_daemon_id
        self.tunnel_ids = [
            int(path.name)
            for path in Path("/proc").glob("[0-9]*")
            if read_optional_file(f"{path}/comm").strip() in tunnel_names
        ]
        self.end_time = math.inf
        self.failure_times: list[float] = []
        self.descriptors: dict[str, int] = {}
        self.thread_groups: dict[str, str] = {}
        self.totals: dict[tuple[str, str], int] = {}
        self.counters: list[dict[str, float]] = []
        self.stalls: list[tuple[float, float]] = []
        self.metrics: list[tuple[float, dict[str, float]]] = []
        self.round_trips: list[tuple[float, float | None]] = []

    def read_file(self, path: str) -> bytes:
        """Reads through a descriptor that stays open. A missing file is empty."""
        with suppress(OSError):
            if path not in self.descriptors:
                self.descriptors[path] = os.open(path, os.O_RDONLY)
            return os.pread(self.descriptors[path], 4096, 0)
        return b""

    def find_threads(self) -> None:
        groups = {}
        for path, name in list_threads(self.get_daemon_id() or 0):
            matches = (group for prefix, group in THREAD_GROUPS.items() if name.startswith(prefix))
            groups[path] = next(matches, "daemon")
        for path in self.thread_groups.keys() - groups.keys():
            if descriptor := self.descriptors.pop(f"{path}/schedstat", None):
                os.close(descriptor)
        self.thread_groups = groups

    def read_totals(self) -> dict[tuple[str, str], int]:
        """Returns the values by counter and source."""
        ticks = self.read_file("/proc/stat").split(maxsplit=9)[1:9]
        totals = {(name, ""): int(it) * TICK_MICROSECONDS for name, it in zip(CPU_STATES, ticks)}
        for path, group in self.thread_groups.items():
            for kind, text in zip(("run", "wait"), self.read_file(f"{path}/schedstat").split()):
                totals[f"{group}_{kind}", path] = int(text) // 1000
        for process_id in self.tunnel_ids:
            # The identifier that `clock_getcpuclockid` returns.
            with suppress(OSError):
                nanoseconds = time.clock_gettime_ns(~process_id << 3 | 2)
                totals["tunnel_run", str(process_id)] = nanoseconds // 1000
        for line in self.read_file("/proc/net/dev").decode().splitlines()[2:]:
            device, *fields = line.replace(":", " ").split()
            if device == self.device:
                totals["sent_bytes", ""], totals["sent_packets", ""] = map(int, fields[8:10])
        for line in self.read_file("/proc/diskstats").decode().splitlines():
            fields = line.split()
            if len(fields) > 12 and not fields[2].startswith(("loop", "ram")):
                totals[f"{fields[2]}_disk_busy", ""] = int(fields[12]) * 1000
        return totals

    def sample_counters(self, now: float) -> None:
        totals, growth = self.read_totals(), Counter[str]()
        for key, total in totals.items():
            growth[key[0]] += total - self.totals.get(key, total)
        self.totals = totals
        self.counters.append({"time": round(now, 4)} | dict(+growth))

    def sample_machine(self, beacon: Beacon) -> None:
        """Records the counters, and each late wake-up of this thread. Each wake-up sends a beacon."""
        with suppress(OSError):
            os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), -15)
        next_sample_time = 0.0
        while (now := time.time()) < self.end_time:
            earliest, latest = FINE_WINDOW_SECONDS
            is_fine = any(earliest <= now - it <= latest for it in self.failure_times)
            if now >= next_sample_time or (
                is_fine and now >= self.counters[-1]["time"] + FINE_INTERVAL_SECONDS
            ):
                if not is_fine:
                    self.find_threads()
                    beacon.receive_datagrams()
                self.sample_counters(time.time())
                next_sample_time = now + 1
            beacon.send_datagram()
            slept_at = time.time()
            time.sleep(STALL_PROBE_SECONDS)
            lateness = time.time() - slept_at - STALL_PROBE_SECONDS
            if lateness >= MIN_STALL_SECONDS:
                self.stalls.append((round(slept_at, 3), round(lateness, 4)))

    def sample_metrics(self, times: list[float], read_metrics: Callable[[], str]) -> None:
        for sample_time in times:
            if (delay := sample_time - time.time()) > 0:
                time.sleep(delay)
                pairs = (line.rsplit(" ", 1) for line in METRIC_PATTERN.findall(read_metrics()))
                values = {name: float(text) for name, text in pairs}
                self.metrics.append((round(time.time(), 3), values))

    def sample_round_trips(self, prober: Prober, addresses: list[str]) -> None:
        """Records the round trip in ms to each of `addresses` in turn, or `None` after a timeout."""
        for address in cycle(addresses):
            if (sent_at := time.time()) >= self.end_time:
                return
            probe = prober.send_probe(address)
            self.round_trips.append((round(sent_at, 1), probe and round(probe[0] * 1000, 1)))
            time.sleep(max(0.0, sent_at + PROBE_CYCLE_SECONDS / len(addresses) - time.time()))
