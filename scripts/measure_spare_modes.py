#!/usr/bin/env python3
"""Compares the spare modes on garbage-collected servers with a large heap, through the proxy.

Each run plays one match, measures its steady cost, and then stops the host of its primary several
times. Every update is checked. All processes run in private network and PID namespaces.
"""

import argparse
import json
import os
import random
import re
import signal
import ssl
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path
from typing import Any, Self

from measure_server_overhead import (
    FIRST_PORT,
    REPOSITORY,
    TIMEOUT_SECONDS,
    Client,
    Server,
    build_server,
    enter_namespaces,
    read_cpu_seconds,
    require_equal,
    run_command,
    start_process,
    stop_processes,
    wait_until_listening,
)

SERVER_NAMES = ["go", "node", "java"]
SPARE_MODES = ["replay", "pages", "auto"]
MEBIBYTE = 1 << 20
# The failure itself ends within this time. Later gaps come from the creation of the next spare.
FAILOVER_SECONDS = 0.5


class Cluster:
    """A cluster of four hosts on this machine, with one match."""

    def __init__(self, understudy: Path, directory: Path) -> None:
        self.understudy, self.directory = understudy, directory
        os.environ["UNDERSTUDY_CONFIG"] = str(directory / "admin.toml")
        self.start_hosts()

    def start_hosts(self) -> None:
        options = ["--hosts=4", "--shard-count=1", f"--state-dir={self.directory}"]
        run_command(self.understudy, "cluster", "up", *options)

    def query_json(self, *arguments: str) -> Any:
        return json.loads(run_command(self.understudy, *arguments, "--json"))

    def get_agent_id(self, host: str) -> int:
        return int((self.directory / "hosts" / host / "pid").read_text().split()[0])

    def list_processes(self, host: str) -> list[int]:
        group = run_command("pgrep", "--pgroup", str(self.get_agent_id(host)))
        return [int(word) for word in group.split()]

    def wait_for_spare(self, min_epoch: int) -> Any:
        """Returns the match once it has `min_epoch` and a spare that is ready."""
        deadline = time.monotonic() + 2 * TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            match = self.query_json("match", "show", "match")
            if match["epoch"] >= min_epoch and match["spare"]:
                return match
            time.sleep(0.2)
        raise TimeoutError(f"no spare in epoch {min_epoch} after {2 * TIMEOUT_SECONDS} s")

    def count_received_bytes(self, host: str) -> float:
        """Returns the bytes of records and pages that `host` has received."""
        [status] = [it for it in self.query_json("host", "list") if it["name"] == host]
        context = ssl.create_default_context(cafile=self.directory / "authority/ca.pem")
        url = f"https://{status['api_address']}/metrics"
        with urllib.request.urlopen(url, timeout=TIMEOUT_SECONDS, context=context) as response:
            pattern = r'received_bytes_total\{class="(?:replication|staging)"\} (\S+)'
            return sum(map(float, re.findall(pattern, response.read().decode())))


class Players:
    """Clients that play until the end of a `with` block, and record the time of each answer."""

    def __init__(self, server: Server) -> None:
        self.is_stopped = threading.Event()
        self.times: list[list[float]] = [[] for _ in range(server.client_count)]
        self.executor = ThreadPoolExecutor(server.client_count)
        self.results = self.executor.map(self.run_client, self.times)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.is_stopped.set()
        list(self.results)

    def run_client(self, times: list[float]) -> None:
        client = Client("udp", FIRST_PORT)
        while not self.is_stopped.is_set():
            client.apply_input(lambda: times.append(time.monotonic()))

    def find_longest_gap(self, start: float, end: float) -> float:
        """Returns the longest gap in milliseconds that begins between `start` and `end`."""
        pairs = (pair for times in self.times for pair in pairwise(times))
        return 1e3 * max((right - left for left, right in pairs if start <= left < end), default=0)


def read_private_bytes(process_ids: list[int]) -> int:
    texts = "".join(Path(f"/proc/{process_id}/status").read_text() for process_id in process_ids)
    return 1024 * sum(map(int, re.findall(r"RssAnon:\s+(\d+)", texts)))


def measure_steady_cost(cluster: Cluster, players: Players, seconds: float) -> str:
    match = cluster.wait_for_spare(1)
    groups = [cluster.list_processes(match[role]) for role in ["primary", "backup", "spare"]]
    initial_bytes = cluster.count_received_bytes(match["spare"])
    initial_seconds = [read_cpu_seconds(group) for group in groups]
    started_at = time.monotonic()
    time.sleep(seconds)
    row = "".join(
        f"{(read_cpu_seconds(group) - initial) / seconds:8.3f}"
        for group, initial in zip(groups, initial_seconds)
    )
    row += f"{read_private_bytes(groups[2]) / MEBIBYTE:7.0f}"
    row += f"{(cluster.count_received_bytes(match['spare']) - initial_bytes) / seconds / 1024:8.0f}"
    require_equal(cluster.wait_for_spare(1)["epoch"], match["epoch"])
    return f"{row}{players.find_longest_gap(started_at, time.monotonic()):6.0f}"


def measure_failure(cluster: Cluster, players: Players) -> str:
    match = cluster.wait_for_spare(1)
    agent_id = cluster.get_agent_id(match["primary"])
    os.killpg(agent_id, signal.SIGSTOP)
    failed_at = time.monotonic()
    time.sleep(FAILOVER_SECONDS)
    repaired = cluster.wait_for_spare(match["epoch"] + 1)
    staged_at = time.monotonic()
    os.killpg(agent_id, signal.SIGKILL)
    time.sleep(1)
    cluster.start_hosts()
    require_equal(repaired["drift_count"], 0)
    report = next(it for it in repaired["history"] if it["epoch"] == match["epoch"] + 1)
    freeze = players.find_longest_gap(failed_at - 0.1, failed_at + 0.1)
    later_gap = players.find_longest_gap(failed_at + FAILOVER_SECONDS, staged_at)
    sent = report["seeded_bytes"] / MEBIBYTE
    return f"  {freeze:.0f}/{sent:.1f}/{staged_at - failed_at:.1f}/{later_gap:.0f}"


def measure_mode(server: Server, mode: str, options: argparse.Namespace, directory: str) -> str:
    """Runs `server` with the spare `mode` on a new cluster, and returns one row of the table."""
    cluster = Cluster(options.understudy, Path(directory, mode))
    arguments = ["--name=match", f"--udp={FIRST_PORT}", f"--spare={mode}"]
    arguments += [f"--read={path}" for path in server.read_paths]
    command = [*server.format_command(FIRST_PORT), str(options.entities)]
    run_command(options.understudy, "match", "start", *arguments, "--", *command)
    route = f"match=127.0.0.1:{FIRST_PORT}"
    proxy = start_process([str(options.understudy), "proxy", route], directory)
    wait_until_listening("udp", FIRST_PORT)
    with Players(server) as players:
        time.sleep(options.warm_up)
        row = measure_steady_cost(cluster, players, options.duration)
        for _ in range(options.failures):
            row += measure_failure(cluster, players)
            time.sleep(random.uniform(2, 6))
    stop_processes([proxy])
    run_command(options.understudy, "cluster", "down", "--state-dir", cluster.directory)
    return row


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", nargs="+", choices=SERVER_NAMES, default=SERVER_NAMES)
    parser.add_argument("--modes", nargs="+", choices=SPARE_MODES, default=SPARE_MODES)
    parser.add_argument("--entities", type=int, default=400_000, help="of about 250 bytes each")
    parser.add_argument("--warm-up", type=float, default=10, help="seconds before the measurement")
    parser.add_argument("--duration", type=float, default=32, help="seconds without a failure")
    parser.add_argument("--failures", type=int, default=3, help="failures of the primary's host")
    parser.add_argument("--understudy", type=Path, default=REPOSITORY / "target/release/understudy")
    options = parser.parse_args()
    if min(options.entities, options.warm_up, options.failures) < 0 or options.duration < 1:
        parser.error("no option may be negative, and --duration must be at least 1")
    enter_namespaces()

    print("Cores of each host; MiB and KiB/s of the spare's host; longest gap in ms.")
    print("For each failure: freeze in ms/MiB sent/s until staged/longest gap in ms until then.")
    print("server mode    primary  backup   spare    MiB   KiB/s   gap  failures")
    for name in options.servers:
        for mode in options.modes:
            with tempfile.TemporaryDirectory(prefix="understudy-spares-") as directory:
                server = build_server(name, Path(directory))
                row = measure_mode(server, mode, options, directory)
            print(f"{name:7}{mode:7}{row}", flush=True)


if __name__ == "__main__":
    run_benchmark()
