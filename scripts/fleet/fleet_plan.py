"""The plan of a fleet benchmark: the machines, the load and the schedule of faults."""

import json
import random
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Self

PAUSE_SECONDS = 2
GAP_BUCKET_SECONDS = 5
ETCD_MEMBER_COUNT = 3
ZONE_COUNT = 3

# The time that a restarted agent gets before the next step.
RESTART_SECONDS = 8

# The time between the failures of the step `second-rack`.
SECOND_RACK_DELAY_SECONDS = 15
# The time between the snapshots of the step `restore` and the restore. With 60,000 matches,
# the members of shard 0 need up to 29 s to save, download and unpack theirs.
SNAPSHOT_AGE_SECONDS = 35
# The time that the load runs on after the step `restore`, so that it outlives the recovery.
RECOVERY_SECONDS = 20

FAILURE_STEPS = ("host", "rack", "leader", "second-rack", "two-racks", "zone")
STEPS = ("quiet", "pauses", "restore", *FAILURE_STEPS)


@dataclass
class Failure:
    """Hosts that stop silently, and later restart with an empty state directory."""

    step: str
    offset_seconds: int
    host_indexes: list[int]
    names: list[str]
    zone_index: int | None = None


@dataclass
class Schedule:
    """The faults of one measurement. Offsets count from its start."""

    failures: list[Failure] = field(default_factory=list)
    # Each pause is an offset in seconds and a host index.
    pauses: list[tuple[float, int]] = field(default_factory=list)
    restore_offset_seconds: int | None = None
    duration_seconds: int = 0


@dataclass
class Plan:
    """What all machines of one run must agree on."""

    run_id: str
    understudy: str
    arena: str
    bench: str
    etcd: str
    hosts: list[str]
    etcd_members: list[str]
    load_machines: list[str]
    rack_count: int
    loads: list[str]
    churn_rate: float
    steps: list[str]
    step_seconds: int
    control_seconds: int
    start_seconds: int
    start_concurrency: int
    tunnel_processes: list[str]
    network_device: str
    seed: int

    @classmethod
    def read_file(cls, directory: Path) -> Self:
        return cls(**json.loads((directory / "plan.json").read_text()))

    def write_file(self, directory: Path) -> None:
        (directory / "plan.json").write_text(json.dumps(asdict(self), indent=1))

    def list_shard_urls(self) -> list[str]:
        """Returns the comma-separated client URLs of each etcd cluster."""
        urls = [f"https://{address}:2379" for address in self.etcd_members]
        indexes = range(0, len(urls), ETCD_MEMBER_COUNT)
        return [",".join(urls[index : index + ETCD_MEMBER_COUNT]) for index in indexes]

    def list_machines(self) -> list[str]:
        return self.etcd_members + self.hosts + self.load_machines

    def get_outage_seconds(self) -> int:
        return self.step_seconds - RESTART_SECONDS

    def create_schedule(self) -> Schedule:
        """Returns the same faults on every machine. Successive failures hit successive racks."""
        schedule = Schedule(duration_seconds=2 * GAP_BUCKET_SECONDS)
        pauses_start = None
        next_rack_index = 0
        for step in self.steps:
            if step == "pauses":
                pauses_start = schedule.duration_seconds
            if step == "restore":
                schedule.restore_offset_seconds = schedule.duration_seconds + SNAPSHOT_AGE_SECONDS
                schedule.duration_seconds = schedule.restore_offset_seconds + self.step_seconds
                schedule.duration_seconds += RECOVERY_SECONDS
                continue
            if step not in FAILURE_STEPS:
                schedule.duration_seconds += self.step_seconds // 2
                continue
            if step == "second-rack":
                first = self.plan_failure("rack", schedule.duration_seconds, next_rack_index)
                schedule.failures.append(first)
                next_rack_index += 1
                schedule.duration_seconds += SECOND_RACK_DELAY_SECONDS
            failure = self.plan_failure(step, schedule.duration_seconds, next_rack_index)
            schedule.failures.append(failure)
            next_rack_index += 2 if step == "two-racks" else 1
            schedule.duration_seconds += self.step_seconds
        if pauses_start is not None:
            self.plan_pauses(schedule, pauses_start)
        return schedule

    def plan_failure(self, step: str, offset_seconds: int, first_rack_index: int) -> Failure:
        if step == "host":
            host_index = first_rack_index % len(self.hosts)
            return Failure(step, offset_seconds, [host_index], [f"host-{host_index}"])
        zone_index = first_rack_index % ZONE_COUNT if step == "zone" else None
        if zone_index is None:
            count = 2 if step == "two-racks" else 1
            racks = [(first_rack_index + index) % self.rack_count for index in range(count)]
        else:
            racks = list(range(zone_index, self.rack_count, ZONE_COUNT))
        hosts = [index for index in range(len(self.hosts)) if index % self.rack_count in racks]
        return Failure(step, offset_seconds, hosts, [f"rack-{rack}" for rack in racks], zone_index)

    def plan_pauses(self, schedule: Schedule, first_offset_seconds: int) -> None:
        """Pauses one running host at all times. Each failure falls into the middle of a pause."""
        generator = random.Random(self.seed)
        first_second = first_offset_seconds + 1
        for second in range(first_second, schedule.duration_seconds - 5, PAUSE_SECONDS):
            failed_hosts = {
                host_index
                for failure in schedule.failures
                if -PAUSE_SECONDS <= second - failure.offset_seconds < self.step_seconds - 2
                for host_index in failure.host_indexes
            }
            running_hosts = [index for index in range(len(self.hosts)) if index not in failed_hosts]
            if running_hosts:
                schedule.pauses.append((second, generator.choice(running_hosts)))
