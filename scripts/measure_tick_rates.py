#!/usr/bin/env python3
"""Measures the tick rate and the gaps of threaded servers whose tick takes two thirds of its period.

Each server first runs unprotected on one core, which calibrates its work. It then runs as a match of
each build in turn. A wrong or missing update, drift or a failover ends the script with an error. All
processes run in private network and PID namespaces.
"""

import argparse
import itertools
import json
import os
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from measure_server_overhead import (
    REPOSITORY,
    TIMEOUT_SECONDS,
    enter_namespaces,
    read_cpu_seconds,
    require_equal,
    run_command,
    start_process,
    stop_processes,
    wait_until_listening,
)

SOURCES = REPOSITORY / "crates/understudy-guests/servers/busy_ticks"
SERVER_NAMES = ["cpp", "go", "java", "node", "python", "jit"]
TICK_CPU_SECONDS = 2 / 3 / 30
FIRST_PORT = 4000


def build_server(name: str, directory: Path) -> list[str]:
    """Returns the command of the server without its rounds and its port."""
    executable = str(directory / name)
    if name == "python":
        return ["/usr/bin/python3", str(SOURCES / "busy_ticks.py")]
    if name == "node":
        node_path = run_command("node", "--print", "process.execPath").strip()
        return [node_path, str(SOURCES / "busy_ticks.mjs")]
    if name == "java":
        run_command("javac", "-d", directory, SOURCES / "BusyTicks.java")
        return ["/usr/bin/java", "-Xmx256m", "--class-path", str(directory), "BusyTicks"]
    if name == "go":
        run_command(
            "env", "CGO_ENABLED=0", "go", "build", "-o", executable, SOURCES / "busy_ticks.go"
        )
    else:
        compiler, source = (
            ("c++", "busy_ticks.cpp") if name == "cpp" else ("cc", "generated_code.c")
        )
        run_command(compiler, "-O2", "-pthread", "-o", executable, SOURCES / source)
    return [executable]


def receive_updates(player: socket.socket, seconds: float, results: set[bytes]) -> list[float]:
    """Answers updates for `seconds`, adds their results to `results`, and returns their times."""
    times: list[float] = []
    previous_tick = None
    while not times or times[-1] < times[0] + seconds:
        player.send(b"input")
        tick, result = player.recv(64).split()
        times.append(time.monotonic())
        require_equal(int(tick), int(tick) if previous_tick is None else previous_tick + 1)
        previous_tick = int(tick)
        results.add(result)
    require_equal(len(results), 1)
    return times


def connect_player(port: int) -> socket.socket:
    wait_until_listening("udp", port)
    player = socket.socket(type=socket.SOCK_DGRAM)
    player.settimeout(TIMEOUT_SECONDS)
    player.connect(("127.0.0.1", port))
    return player


def format_times(times: list[float], warm_up_seconds: float) -> str:
    """Returns the tick rate and the longest gap within the warm-up, and after it."""
    index = sum(value < times[0] + warm_up_seconds for value in times)
    row = ""
    for part in [times[: index + 1], times[index:]]:
        gap = max(later - earlier for earlier, later in itertools.pairwise(part))
        row += f"{(len(part) - 1) / (part[-1] - part[0]):6.1f}{gap * 1e3:5.0f}"
    return row


def measure_server(index: int, options: argparse.Namespace, directory: Path) -> str:
    """Returns the rows of the server with `index`, which has its own port and core."""
    name, port = options.servers[index], FIRST_PORT + index
    command, round_count, results = build_server(name, directory), 20, set[bytes]()
    for is_calibrated in [False, False, True]:
        arguments = [str(round_count), str(port)]
        core = str(sorted(os.sched_getaffinity(0))[-1 - index])
        server = start_process(["taskset", "-c", core, *command, *arguments], str(directory))
        with connect_player(port) as player:
            results.clear()
            times = receive_updates(player, options.duration if is_calibrated else 4, results)
            start_seconds = read_cpu_seconds([server.pid])
            tick_count = len(receive_updates(player, 2, results))
            tick_seconds = (read_cpu_seconds([server.pid]) - start_seconds) / tick_count
        stop_processes([server])
        round_count = max(1, round(round_count * TICK_CPU_SECONDS / tick_seconds))
    rows = [f"{name:7}native{format_times(times, options.warm_up)} {tick_seconds * 1e3:.0f} ms"]

    for run, build_index in itertools.product(range(options.runs), range(len(options.builds))):
        config = directory / f"cluster-{build_index}/admin.toml"
        understudy = ["env", f"UNDERSTUDY_CONFIG={config}", options.builds[build_index]]
        match = f"{name}-{run}"
        settings = [f"--name={match}", f"--udp={port}", f"--read={SOURCES}"]
        settings += [f"--read={directory}/BusyTicks.class"] if name == "java" else []
        run_command(*understudy, "match", "start", *settings, "--", *command, *arguments)
        proxy = start_process([*understudy, "proxy", f"{match}=127.0.0.1:{port}"], str(directory))
        with connect_player(port) as player:
            times = receive_updates(player, options.duration, results)
        summaries = json.loads(run_command(*understudy, "match", "list", "--json"))
        [summary] = [summary for summary in summaries if summary["name"] == match]
        require_equal((summary["epoch"], summary["drift_count"]), (1, 0))
        stop_processes([proxy])
        run_command(*understudy, "match", "stop", match)
        rows.append(f"{name:7}{build_index:6}{format_times(times, options.warm_up)}")
    return "\n".join(rows)


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", nargs="+", help="paths of the command `understudy`")
    parser.add_argument("--servers", nargs="+", choices=SERVER_NAMES, default=SERVER_NAMES)
    parser.add_argument("--runs", type=int, default=3, help="matches of each server and build")
    parser.add_argument("--duration", type=float, default=20, help="seconds of each match")
    parser.add_argument("--warm-up", type=float, default=5, help="seconds that are shown apart")
    parser.add_argument("--jobs", type=int, default=1, help="servers that run at the same time")
    options = parser.parse_args()
    enter_namespaces()

    with tempfile.TemporaryDirectory(prefix="understudy-ticks-") as directory:
        states = [f"--state-dir={directory}/cluster-{it}" for it in range(len(options.builds))]
        for build, state in zip(options.builds, states):
            run_command(build, "cluster", "up", "--hosts=2", state)
        print("server  build  ticks/s and longest gap/ms: in the warm-up, after it")
        with ThreadPoolExecutor(options.jobs) as executor:
            indexes = range(len(options.servers))
            for rows in executor.map(
                lambda it: measure_server(it, options, Path(directory)), indexes
            ):
                print(rows, flush=True)
        for build, state in zip(options.builds, states):
            run_command(build, "cluster", "down", state)


if __name__ == "__main__":
    run_benchmark()
