#!/usr/bin/env python3
"""Measures the CPU time that the survivors need to replace the copies of a dead host.

The host has the primary of every match. The matches have the memory of `full` and the traffic of
`small`, so that their play hides little. All processes run in private network and PID namespaces.
"""

import argparse
import os
import signal
import tempfile
import time
from pathlib import Path

from compare_redis_sentinel import kill_agents, wait_until
from measure_server_overhead import (
    REPOSITORY,
    enter_namespaces,
    read_cpu_seconds,
    require_equal,
    run_command,
    start_process,
    stop_processes,
)

HOST_COUNT = 6
COPY_COUNT = 4
# The copies must be back within this time. It is also the period of an agent's check for package
# upgrades, so the intervals with and without the failure have one check each.
INTERVAL_SECONDS = 15
SETTLING_SECONDS = 10
START_TIMEOUT_SECONDS = 120


def list_processes(agent_ids: list[int]) -> list[int]:
    return [int(it) for it in run_command("pgrep", "-g", ",".join(map(str, agent_ids))).split()]


def count_copies(agent_ids: list[int]) -> int:
    return len(list_processes(agent_ids)) - len(agent_ids)


def measure_interval(agent_ids: list[int]) -> float:
    initial_seconds = read_cpu_seconds(list_processes(agent_ids))
    time.sleep(INTERVAL_SECONDS)
    return read_cpu_seconds(list_processes(agent_ids)) - initial_seconds


def measure_rebuild(options: argparse.Namespace, directory: str) -> float:
    """Returns the CPU seconds of the interval after the failure, less those of the next."""
    understudy, state = str(options.understudy), Path(directory, "cluster")
    hosts = [f"--hosts={HOST_COUNT}", "--shard-count=2"]
    run_command(understudy, "cluster", "up", *hosts, "--state-dir", state)
    os.environ["UNDERSTUDY_CONFIG"] = str(state / "admin.toml")
    paths = sorted(state.glob("hosts/*/pid"))
    agent_ids = [int(path.read_text().split()[0]) for path in paths]
    command = [understudy, "bench", "load", f"--matches={options.matches}", "--duration=600"]
    command += ["--profile=small", f"--memory={options.memory}", "--io=drain"]
    command += [f"--primary-host={paths[0].parent.name}", f"--output={directory}/recording"]
    load, copy_count = start_process(command, directory), COPY_COUNT * options.matches
    wait_until("all copies", lambda: count_copies(agent_ids) >= copy_count, START_TIMEOUT_SECONDS)
    time.sleep(SETTLING_SECONDS)

    os.killpg(agent_ids[0], signal.SIGSTOP)
    rebuild_seconds = measure_interval(agent_ids[1:])
    require_equal(count_copies(agent_ids[1:]), copy_count)
    steady_seconds = measure_interval(agent_ids[1:])
    stop_processes([load])
    kill_agents(agent_ids)
    run_command(understudy, "cluster", "down", "--state-dir", state)
    return rebuild_seconds - steady_seconds


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--matches", type=int, default=150)
    parser.add_argument("--memory", type=int, default=32, help="MiB of each match")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--understudy", type=Path, default=REPOSITORY / "target/release/understudy")
    options = parser.parse_args()
    if min(options.matches, options.memory, options.runs) < 1:
        parser.error("--matches, --memory and --runs must be at least 1")
    enter_namespaces()

    for _ in range(options.runs):
        with tempfile.TemporaryDirectory(prefix="understudy-rebuild-") as directory:
            seconds = measure_rebuild(options, directory)
        print(f"{seconds:.1f} CPU s, {seconds / options.matches * 1e3:.0f} ms a copy", flush=True)


if __name__ == "__main__":
    run_benchmark()
