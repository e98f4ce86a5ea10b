"""The phases of a fleet benchmark on one machine, in the roles that the plan gives its address."""

import json
import lzma
import os
import re
import resource
import shlex
import shutil
import signal
import ssl
import subprocess
import sys
import threading
import time
import traceback
import urllib.request
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path
from typing import Any

from fleet_network import Beacon, Prober, Responder
from fleet_plan import (
    ETCD_MEMBER_COUNT,
    GAP_BUCKET_SECONDS,
    PAUSE_SECONDS,
    SNAPSHOT_AGE_SECONDS,
    Failure,
    Plan,
)
from fleet_sampler import Sampler
from fleet_snapshot import MemberSnapshot

# The limit on each phase but the starts of the matches and the measurements.
PHASE_TIMEOUT_SECONDS = 60
# An agent first hashes the system files.
AGENT_TIMEOUT_SECONDS = 90
CLOCK_PROBE_SECONDS = 3
CONTROL_JOIN_SECONDS = 8
FIRST_CONTROL_PORT = 8000
CONTROL_PORTS_PER_LOAD = 1000
# An agent reads the list of hosts at this interval for each host, with a jitter of 20%.
HOST_POLL_SECONDS_PER_HOST = 0.025
HOST_METRICS_INTERVAL_SECONDS = 5

REPORT_PATTERN = re.compile(
    r'was reconfigured name="(.*?)".*? epoch: Epoch\((\d+)\), cause: (\w+),.*? completed_at: '
    r"WallTime\((\d+)\), detected_microseconds: (\d+), seeded_microseconds: (\d+), "
    r"claimed_microseconds: (\d+), resumed_microseconds: (\d+),.*? replaced_host: (?:Some..host-(\d+))?"
)


def wait_until(
    condition: Callable[[], bool], description: str, timeout_seconds: float = PHASE_TIMEOUT_SECONDS
) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_seconds:.0f} s: {description}")
        time.sleep(0.5)


def start_thread(function: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


def write_compressed_json(path: Path, value: object) -> None:
    path.write_bytes(lzma.compress(json.dumps(value, separators=(",", ":")).encode(), preset=2))


def summarize_log(text: str) -> dict[str, Any]:
    """Returns the reconfigurations in the log of an agent, and the count of each kind of warning.

    A reconfiguration is its match, epoch, cause, replaced host and Unix time of completion, and then
    the ms from its start until the decision, the claim, the first commit and the first output.
    """
    reports = []
    for name, epoch, cause, completed_at, *times, replaced in REPORT_PATTERN.findall(text):
        detected, sealed, claimed, resumed = (round(int(it) / 1000, 1) for it in times)
        row = [name, int(epoch), cause, int(replaced or -1), round(int(completed_at) / 1e9, 4)]
        reports.append([*row, detected, claimed, sealed, resumed])
    warnings = re.findall(r" (?:WARN|ERROR) \S+ (.{0,120})", text)
    kinds = Counter(re.sub(r"\b(name|match_id)=\S+|[0-9]+", "", it) for it in warnings)
    return {"reports": reports, "warnings": dict(kinds.most_common(30))}


def sleep_until(unix_seconds: float) -> None:
    time.sleep(max(0.0, unix_seconds - time.time()))


def read_process_fields(process_id: int) -> list[str]:
    """Returns the fields of /proc/PID/stat from the state on, or none for an exited process."""
    with suppress(OSError):
        fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
        # The main thread is a zombie while the others still hold the sockets of the process.
        thread_count = int(fields[17])
        return [] if fields[0] == "Z" and thread_count <= 1 else fields
    return []


class Daemon:
    """A process group that outlives this script. Its identifier is kept in a file."""

    def __init__(self, directory: Path, name: str) -> None:
        self.name = name
        self.id_path = directory / f"{name}.pid"
        self.log_path = directory / f"{name}.log"

    def start_process(self, command: list[str], variables: dict[str, str] | None = None) -> None:
        with self.log_path.open("a") as log:
            process = subprocess.Popen(
                command,
                env=os.environ | (variables or {}),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self.id_path.write_text(str(process.pid))

    def get_process_id(self) -> int | None:
        with suppress(OSError, ValueError):
            return int(self.id_path.read_text())
        return None

    def read_fields(self) -> list[str]:
        return read_process_fields(self.get_process_id() or 0)

    def send_signal(self, number: signal.Signals) -> None:
        if self.read_fields():
            os.killpg(int(self.id_path.read_text()), number)

    def kill_process(self) -> None:
        self.send_signal(signal.SIGKILL)
        wait_until(lambda: not self.read_fields(), f"{self.name} has exited")
        self.id_path.unlink(missing_ok=True)

    def require_running(self) -> None:
        if not self.read_fields():
            raise RuntimeError(f"{self.name} has exited:\n{self.log_path.read_text()[-1500:]}")

    def wait_for_line(self, prefix: str, timeout_seconds: float = PHASE_TIMEOUT_SECONDS) -> None:
        def print_line() -> bool:
            is_running = bool(self.read_fields())
            lines = self.log_path.read_text().splitlines()
            line = next((line for line in lines if line.startswith(prefix)), None)
            if line:
                print(f"{self.name}: {line}")
            elif not is_running:
                self.require_running()
            return line is not None

        wait_until(print_line, f"{self.name} prints {prefix!r}", timeout_seconds)


class Machine:
    """One address of the plan: a host, an etcd member or a load machine."""

    def __init__(self, plan_directory: Path, address: str, data: Path, output: Path) -> None:
        self.plan = plan = Plan.read_file(plan_directory)
        if address not in plan.list_machines():
            sys.exit(f"the plan in {plan_directory} has no machine with the address {address}")
        self.files = plan_directory / "fleet"
        self.address = address
        self.data = data / address
        self.output = output / address
        self.data.mkdir(parents=True, exist_ok=True)
        self.output.mkdir(parents=True, exist_ok=True)
        self.agent = Daemon(self.data, "agent")
        self.etcd = Daemon(self.data, "etcd")
        self.loads = [Daemon(self.data, f"load-{index}") for index in range(len(plan.loads))]
        self.controls = [Daemon(self.data, f"control-{index}") for index in range(len(plan.loads))]
        self.daemon = self.etcd if address in plan.etcd_members else self.agent
        self.prober = Prober(address)
        self.sampler = Sampler(
            self.daemon.get_process_id, plan.tunnel_processes, plan.network_device
        )
        self.has_failed = False
        descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))

    def run_understudy(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        variables = os.environ | {"UNDERSTUDY_CONFIG": str(self.files / "admin.toml")}
        command = [self.plan.understudy, *arguments]
        return subprocess.run(command, env=variables, capture_output=True, text=True, check=False)

    def read_metrics(self) -> str:
        """Returns the metrics of the agent or the etcd member, or nothing if it does not answer."""
        if self.address in self.plan.hosts:
            port, context = 7400, ssl.create_default_context(cafile=self.files / "authority/ca.pem")
        else:
            directory = self.files / "etcd" / self.address
            port, context = 2379, ssl.create_default_context(cafile=directory / "ca.pem")
            context.load_cert_chain(directory / "member.pem", directory / "member.key")
        handlers = (urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
        with suppress(OSError, HTTPException):
            url = f"https://{self.address}:{port}/metrics"
            return str(urllib.request.build_opener(*handlers).open(url, timeout=2).read().decode())
        return ""

    def run_phase(self, addresses: list[str], phase: Callable[[], None]) -> None:
        """Runs `phase` if this machine is among `addresses`. An error does not end the benchmark."""
        try:
            if self.address in addresses:
                phase()
        except (OSError, RuntimeError, ValueError):
            traceback.print_exc()
            self.has_failed = True

    def wait_at_barrier(
        self, name: str, timeout_seconds: float = PHASE_TIMEOUT_SECONDS, probe_seconds: float = 0
    ) -> tuple[float, float]:
        coordinator = self.plan.load_machines[0]
        # The coordinator of the preceding run may still answer.
        name = f"{name} of run {self.plan.run_id}"
        return self.prober.wait_at_barrier(coordinator, name, timeout_seconds, probe_seconds)

    def agree_on_start(self, name: str, timeout_seconds: float, delay: int) -> tuple[int, float]:
        """Returns a time at least `delay` seconds after the barrier, and the lead of the clock."""
        release_time, offset = self.wait_at_barrier(name, timeout_seconds, CLOCK_PROBE_SECONDS)
        return (int(release_time + delay) // GAP_BUCKET_SECONDS + 1) * GAP_BUCKET_SECONDS, offset

    def run_benchmark(self, max_log_bytes: int) -> None:
        """Runs all phases, with a barrier of all machines between any two."""
        plan, machines = self.plan, self.plan.list_machines()
        Responder(self.address, len(machines))
        self.wait_at_barrier("launched", 2 * PHASE_TIMEOUT_SECONDS)
        self.run_phase(plan.etcd_members, self.start_etcd)
        self.wait_at_barrier("etcd")
        self.run_phase(plan.load_machines[:1], self.add_shards)
        self.wait_at_barrier("shards")
        self.run_phase(plan.hosts, self.start_agent)
        self.run_phase(
            plan.hosts,
            lambda: wait_until(self.is_agent_ready, "the agent is ready", AGENT_TIMEOUT_SECONDS),
        )
        self.wait_at_barrier("agents", AGENT_TIMEOUT_SECONDS)
        peers = plan.hosts if self.address in plan.load_machines else plan.etcd_members
        start_thread(self.sampler.sample_round_trips, Prober(self.address), peers)
        groups = (plan.hosts, plan.etcd_members, plan.load_machines)
        group = next(it for it in groups if self.address in it)
        beacon = Beacon(self.address, group[group.index(self.address) - 1])
        start_thread(self.sampler.sample_machine, beacon)
        time.sleep(2 + 1.2 * HOST_POLL_SECONDS_PER_HOST * len(plan.hosts))
        self.run_phase(plan.load_machines, self.start_loads)
        start = self.agree_on_start("matches", plan.start_seconds + 10, CLOCK_PROBE_SECONDS + 1)
        samples: dict[str, Any] = {"start_time": start[0], "core_count": os.cpu_count()}
        self.run_phase(machines, lambda: samples.update(self.run_measurement(*start)))
        samples["silences"] = beacon.silences
        self.run_phase(plan.load_machines, self.wait_for_recordings)
        self.run_phase(plan.load_machines[:1], lambda: samples.update(self.count_matches()))
        final_offset = self.wait_at_barrier("recorded", probe_seconds=CLOCK_PROBE_SECONDS)[1]
        samples["clock_offsets"] = [start[1], final_offset]
        self.run_phase(plan.hosts + plan.etcd_members, self.daemon.require_running)
        self.run_phase(machines, self.kill_daemons)
        if self.agent.log_path.exists():
            samples |= summarize_log(self.agent.log_path.read_text(errors="replace"))
        write_compressed_json(self.output / "samples.json.xz", samples)
        if plan.control_seconds:
            self.run_phase(plan.hosts, self.start_control_servers)
            start_time = self.agree_on_start(
                "servers", PHASE_TIMEOUT_SECONDS, CONTROL_JOIN_SECONDS
            )[0]
            self.run_phase(plan.load_machines, lambda: self.run_control(start_time))
            self.wait_at_barrier("control", plan.control_seconds + PHASE_TIMEOUT_SECONDS)
        self.run_phase(machines, lambda: self.stop_daemons(max_log_bytes))
        # The other machines must learn of the last release.
        self.run_phase(plan.load_machines[:1], lambda: time.sleep(CLOCK_PROBE_SECONDS))

    def is_agent_ready(self) -> bool:
        self.agent.require_running()
        return bool(self.read_metrics())

    def read_etcd_variables(self) -> dict[str, str]:
        directory = self.files / "etcd" / self.address
        text = (directory / "etcd.env").read_text().replace("/etc/etcd/understudy", str(directory))
        lines = text.replace("0.0.0.0", self.address).splitlines()
        variables = dict(line.split("=", 1) for line in lines if line[:1] not in ("", "#"))
        return variables | {"ETCD_DATA_DIR": str(self.data / "etcd")}

    def start_etcd(self) -> None:
        variables = self.read_etcd_variables()

        def has_leader() -> bool:
            # A member exits if its predecessor has left a port bound.
            if not self.etcd.read_fields():
                self.etcd.start_process([self.plan.etcd], variables)
            return "\netcd_server_has_leader 1" in self.read_metrics()

        wait_until(has_leader, "etcd has a leader")

    def restore_etcd(self, restore_time: float) -> None:
        """Rolls this member back by `SNAPSHOT_AGE_SECONDS`, as the others of its shard do."""
        index = self.plan.etcd_members.index(self.address)
        source = self.plan.etcd_members[index - index % ETCD_MEMBER_COUNT]
        snapshot = MemberSnapshot(self.plan.etcd, self.read_etcd_variables(), self.data, source)
        sleep_until(restore_time - SNAPSHOT_AGE_SECONDS)
        if source == self.address:
            snapshot.save_and_serve()
        wait_until(snapshot.download_snapshot, "the snapshot has arrived")
        snapshot.build_data_directory()
        sleep_until(restore_time)
        self.etcd.kill_process()
        snapshot.replace_data_directory()
        # No restored member may meet one that still has the later data.
        sleep_until(restore_time + 1)
        self.start_etcd()

    def measure_recovery(self, restore_time: float) -> dict[str, Any]:
        """Returns when the first listing after the restore succeeded, and what it contained."""
        sleep_until(restore_time + 1)
        counts: dict[str, Any] = {}

        def try_listing() -> bool:
            with suppress(json.JSONDecodeError):
                counts.update(self.count_matches())
            return bool(counts)

        wait_until(try_listing, "a listing succeeds", self.plan.step_seconds + 20)
        return counts | {"seconds": time.time() - restore_time}

    def start_agent(self) -> None:
        directory = self.data / "host"
        shutil.rmtree(directory, ignore_errors=True)
        shutil.copytree(self.files / f"hosts/host-{self.plan.hosts.index(self.address)}", directory)
        config_path = directory / "agent.toml"
        config_path.write_text(config_path.read_text().replace("0.0.0.0", self.address))
        self.agent.start_process([self.plan.understudy, "agent", "--config", str(config_path)])

    def add_shards(self) -> None:
        config = ("--agent-config", str(self.files / "hosts/host-0/agent.toml"))
        for urls in self.plan.list_shard_urls()[1:]:
            result = self.run_understudy("cluster", "add-shard", *config, "--etcd", urls)
            if result.returncode != 0:
                raise RuntimeError(result.stderr)

    def list_load_arguments(self, load_index: int, addresses: list[str]) -> list[str]:
        share = f"{addresses.index(self.address)}/{len(addresses)}"
        return [*shlex.split(self.plan.loads[load_index]), "--share", share]

    def start_loads(self) -> None:
        plan = self.plan
        deadline = time.monotonic() + plan.start_seconds
        for index, daemon in enumerate(self.loads):
            command = [plan.bench, "bench", "load", "--keep-matches", "--arena", plan.arena]
            command += self.list_load_arguments(index, plan.load_machines)
            command += ["--config", str(self.files / "admin.toml")]
            command += [
                "--name-prefix",
                daemon.name,
                "--start-concurrency",
                str(plan.start_concurrency),
            ]
            command += ["--start-at-file", str(self.data / "start-time")]
            command += ["--duration", str(plan.create_schedule().duration_seconds)]
            command += ["--output", str(self.output / f"{daemon.name}.gz")]
            command += ["--churn", str(plan.churn_rate)] if index == 0 and plan.churn_rate else []
            daemon.start_process(command)
        for daemon in self.loads:
            daemon.wait_for_line("ready", deadline - time.monotonic())

    def run_measurement(self, start_time: int, clock_offset: float) -> dict[str, Any]:
        """Injects the faults of this machine, and returns its samples, with times of its own clock."""
        plan, schedule = self.plan, self.plan.create_schedule()
        (self.data / "start-time").write_text(str(start_time))
        origin = start_time + clock_offset
        sampler = self.sampler
        sampler.end_time = origin + schedule.duration_seconds
        faults: list[tuple[float, Failure | None]] = [
            (origin + failure.offset_seconds, failure) for failure in schedule.failures
        ]
        sampler.failure_times = [fault_time for fault_time, _ in faults]
        for offset, host_index in schedule.pauses:
            faults += [(origin + offset, None)] if plan.hosts[host_index] == self.address else []
        if self.address not in plan.load_machines:
            interval = HOST_METRICS_INTERVAL_SECONDS if self.daemon is self.agent else 1
            # No scrape coincides with a failure.
            times = [origin + it - 0.3 for it in range(0, schedule.duration_seconds + 1, interval)]
            start_thread(sampler.sample_metrics, times, self.read_metrics)
        stops = []
        for fault_time, failure in sorted(faults, key=lambda fault: fault[0]):
            if stopped_at := self.inject_fault(fault_time, failure):
                stops.append((fault_time, stopped_at))
        recovery: dict[str, Any] = {}
        if schedule.restore_offset_seconds is not None:
            restore_time = origin + schedule.restore_offset_seconds
            self.run_phase(plan.etcd_members, lambda: self.restore_etcd(restore_time))
            self.run_phase(
                plan.load_machines[:1], lambda: recovery.update(self.measure_recovery(restore_time))
            )
        sleep_until(sampler.end_time)
        return {
            "recovery": recovery,
            "faults": stops,
            "counters": sampler.counters,
            "stalls": sampler.stalls,
            "metrics": sampler.metrics,
            "round_trips": sampler.round_trips,
        }

    def wait_for_recordings(self) -> None:
        for daemon in self.loads:
            daemon.wait_for_line("recorded")

    def count_matches(self) -> dict[str, Any]:
        started_at = time.monotonic()
        matches = json.loads(self.run_understudy("match", "list", "--json").stdout)
        states = (f"{match['state']} with {len(match.get('members', []))}" for match in matches)
        return {
            "match_counts": Counter(states),
            "drift_count": sum(match["drift_count"] for match in matches),
            "listing_seconds": time.monotonic() - started_at,
        }

    def inject_fault(self, fault_time: float, failure: Failure | None) -> float | None:
        """Runs `failure`, or else a pause. Returns when this machine stopped, if it did."""
        if self.address in self.plan.hosts:
            daemon = self.agent
            is_hit = not failure or self.plan.hosts.index(self.address) in failure.host_indexes
        elif self.address in self.plan.etcd_members and failure:
            daemon = self.etcd
            shard, member = divmod(self.plan.etcd_members.index(self.address), ETCD_MEMBER_COUNT)
            is_hit = member == failure.zone_index
            # The first of four or more shards has no matches.
            if failure.step == "leader" and shard == len(self.plan.list_shard_urls()) - 1:
                sleep_until(fault_time - 1)
                is_hit = "\netcd_server_is_leader 1" in self.read_metrics()
        else:
            return None
        if not is_hit:
            return None
        sleep_until(fault_time)
        daemon.send_signal(signal.SIGSTOP)
        stopped_at = time.time()
        sleep_until(fault_time + (self.plan.get_outage_seconds() if failure else PAUSE_SECONDS))
        if not failure:
            daemon.send_signal(signal.SIGCONT)
            return stopped_at
        daemon.kill_process()
        self.run_phase(
            [self.address], self.start_agent if daemon is self.agent else self.start_etcd
        )
        return stopped_at

    def start_control(self, command: list[str], addresses: list[str]) -> None:
        for index, daemon in enumerate(self.controls):
            arguments = self.list_load_arguments(index, addresses)
            arguments += ["--first-port", str(FIRST_CONTROL_PORT + index * CONTROL_PORTS_PER_LOAD)]
            if addresses is self.plan.load_machines:
                arguments += ["--output", str(self.output / f"{daemon.name}.gz")]
            daemon.start_process([self.plan.bench, "bench", *command, *arguments])

    def start_control_servers(self) -> None:
        self.start_control(["serve", "--address", self.address], self.plan.hosts)
        for daemon in self.controls:
            daemon.wait_for_line("ready")

    def run_control(self, start_time: int) -> None:
        """Plays the same load on the unprotected binary."""
        plan = self.plan
        command = ["control", "--servers", ",".join(plan.hosts), "--start-at", str(start_time)]
        self.start_control([*command, "--duration", str(plan.control_seconds)], plan.load_machines)
        sleep_until(start_time + plan.control_seconds)
        for daemon in self.controls:
            daemon.wait_for_line("recorded")

    def list_daemons(self) -> list[Daemon]:
        return [*self.loads, *self.controls, self.agent, self.etcd]

    def kill_daemons(self) -> None:
        for daemon in self.list_daemons():
            daemon.kill_process()

    def stop_daemons(self, max_log_bytes: int) -> None:
        """Kills all processes of this run, saves the end of each log, and deletes their data."""
        self.kill_daemons()
        for daemon in self.list_daemons():
            if daemon.log_path.exists():
                log = lzma.compress(daemon.log_path.read_bytes()[-max_log_bytes:], preset=2)
                (self.output / f"{daemon.name}.log.xz").write_bytes(log)
        shutil.rmtree(self.data, ignore_errors=True)
