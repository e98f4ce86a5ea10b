"""Reads the output of all machines of a fleet benchmark, with all times on one clock."""

import gzip
import json
import lzma
import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

from fleet_plan import Plan

# A load machine from which the hypervisor steals a larger share is starved: it adds gaps of its own.
MAX_STOLEN_SHARE = 0.25


def compute_percentile(values: Iterable[float], percent: float) -> float:
    """Returns the value of the nearest rank, or NaN if there is none."""
    ordered = sorted(values)
    return ordered[max(0, math.ceil(len(ordered) * percent / 100) - 1)] if ordered else math.nan


class MachineSamples:
    """The samples of one machine. Methods take and return seconds since the measurement began."""

    def __init__(self, path: Path, duration_seconds: int) -> None:
        self.values: dict[str, Any] = json.loads(lzma.decompress(path.read_bytes()))
        self.duration_seconds = duration_seconds

    def convert_time(self, local_time: float) -> float:
        seconds: float = local_time - self.values["start_time"]
        initial, final = map(float, self.values["clock_offsets"])
        return seconds - initial - (final - initial) * max(0, seconds) / self.duration_seconds

    def select_samples(self, kind: str, start: float, end: float) -> list[Any]:
        samples = self.values.get(kind, [])
        return [value for time, value in samples if start <= self.convert_time(time) < end]

    def compute_rates(self, start: float, end: float) -> Counter[str]:
        """Returns the growth of each counter in a microsecond, so that times become cores."""
        totals: dict[str, float] = {}
        for earlier, later in pairwise(self.values.get("counters", [])):
            first, last = self.convert_time(earlier["time"]), self.convert_time(later["time"])
            if (overlap := min(last, end) - max(first, start)) > 0:
                for name, growth in later.items():
                    share = overlap / (last - first) / (end - start) / 1e6
                    totals[name] = totals.get(name, 0) + growth * share
        return Counter(totals)

    def list_metric_values(self, name: str, start: float, end: float) -> list[float]:
        return [it[name] for it in self.select_samples("metrics", start, end) if name in it]

    def compute_metric_growth(self, name: str, start: float, end: float) -> float:
        values = self.list_metric_values(name, start, end)
        return sum(max(0, later - earlier) for earlier, later in pairwise(values))


@dataclass
class Reconfiguration:
    """A report of an agent."""

    name: str
    epoch: int
    cause: str
    replaced_index: int
    host_index: int
    # The times of the last message of the lost member, and of the ends of the agent's four stages.
    times: list[float]


@dataclass
class PlayedMatch:
    """What the players of a match saw."""

    # The time of the first update of each epoch.
    epoch_starts: dict[int, float]
    # The start and the end of each recorded gap between updates.
    gaps: list[tuple[float, float]]
    has_starved_players: bool

    def compute_freeze(self, start: float, end: float) -> float:
        lengths = (last - first for first, last in self.gaps if first < end and last > start)
        return max(lengths, default=0.036)


class Results:
    """The samples by address, the reports of all agents, and the recordings of the loads."""

    def __init__(self, plan: Plan, directory: Path) -> None:
        self.plan, self.schedule = plan, plan.create_schedule()
        self.machines = {
            path.parent.name: MachineSamples(path, self.schedule.duration_seconds)
            for path in directory.rglob("samples.json.xz")
        }
        if not self.machines:
            raise SystemExit(f"{directory} has no file samples.json.xz")
        self.start_time: int = next(iter(self.machines.values())).values["start_time"]
        self.hosts = {
            index: self.machines[address]
            for index, address in enumerate(plan.hosts)
            if address in self.machines
        }
        self.reconfigurations: list[Reconfiguration] = []
        for index, host in self.hosts.items():
            for name, epoch, cause, replaced, completed_at, *stages in host.values["reports"]:
                origin = host.convert_time(completed_at) - stages[-1] / 1000
                times = [origin, *(origin + it / 1000 for it in stages)]
                report = Reconfiguration(name, epoch, cause, replaced, index, times)
                self.reconfigurations.append(report)
        self.matches: dict[str, PlayedMatch] = {}
        # By host index: the time, and the primaries that lack a third member and any member.
        self.shortages: dict[int, list[tuple[float, int, int]]] = {}
        # By kind: the load machine, the start and the end of each successful call.
        self.operations: dict[str, list[tuple[str, float, float]]] = {}
        for path in directory.rglob("load-?.gz"):
            if path.parent.name in self.machines and path.stat().st_size:
                self.read_recording(path)

    def read_recording(self, path: Path) -> None:
        def convert_time(nanoseconds: int) -> float:
            return self.machines[path.parent.name].convert_time(nanoseconds / 1e9)

        content = json.loads(gzip.decompress(path.read_bytes()))
        recording = content["recording"]
        machine = self.machines[path.parent.name]
        stolen_cores = machine.compute_rates(0, machine.duration_seconds)["steal"]
        is_starved = stolen_cores > MAX_STOLEN_SHARE * machine.values["core_count"]
        for match, packed_gaps in zip(recording["matches"], content.get("packed_stalls", [])):
            timeline = match["timeline"]
            epochs = {
                it["epoch"]: convert_time(it["first_received_at"]) for it in timeline["epochs"]
            }
            gaps = [(convert_time(it["started_at"]), math.inf) for it in timeline["stalls"]]
            milliseconds = 0
            for delay, length in packed_gaps:
                milliseconds += delay
                start = convert_time(milliseconds * 1_000_000)
                gaps.append((start, start + length / 10_000))
            self.matches[match["name"]] = PlayedMatch(epochs, gaps, is_starved)
        for name, host in recording["hosts"].items() if path.name == "load-0.gz" else []:
            self.shortages[int(name.removeprefix("host-"))] = [
                (
                    convert_time(it["sampled_at"]),
                    it["unstaged_count"],
                    it.get("underreplicated_count", 0),
                )
                for it in host["samples"]
            ]
        for call in recording["operations"]:
            if call["is_successful"]:
                start = convert_time(call["started_at"])
                row = (path.parent.name, start, start + call["latency_microseconds"] / 1e6)
                self.operations.setdefault(call["kind"], []).append(row)

    def select_machines(self, addresses: list[str]) -> list[MachineSamples]:
        return [self.machines[it] for it in addresses if it in self.machines]
