#!/usr/bin/env python3
"""Measures the CPU and the latency that protection adds to real servers, through the proxy.

Each server runs unprotected and protected in turn. Every reply is checked, and a wrong one, drift or
a failover ends the script with an error. All processes run in private network and PID namespaces.
"""

import argparse
import json
import os
import random
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
SOURCES = REPOSITORY / "crates/understudy-guests/servers"
SERVER_NAMES = ["openarena", "redis", "go", "python", "node", "java"]
FIRST_PORT = 4000
TIMEOUT_SECONDS = 30
MODULUS = 1_000_000_007
OPENARENA_ARGUMENTS = (
    "+set dedicated 1 +set net_enabled 1 +set net_ip 127.0.0.1 +set net_port {port} "
    "+set bot_enable 1 +set fraglimit 0 +set timelimit 0 +map oa_dm1 +addbot Grism 4 +addbot Sarge 4"
)


def require_equal(actual: object, expected: object) -> None:
    if actual != expected:
        raise RuntimeError(f"expected {expected!r}, got {actual!r}")


class Client:
    """A connection with one request in flight."""

    def __init__(self, transport: str, port: int) -> None:
        kind = socket.SOCK_STREAM if transport == "tcp" else socket.SOCK_DGRAM
        self.connection = socket.socket(type=kind)
        self.connection.settimeout(TIMEOUT_SECONDS)
        self.connection.connect(("127.0.0.1", port))
        self.request_count = 0
        self.input_digest = 0
        self.tick: int | None = None

    def increment_counter(self) -> None:
        self.request_count += 1
        self.connection.sendall(b"INCR counter%d\r\n" % id(self))
        require_equal(self.connection.recv(64), b":%d\r\n" % self.request_count)

    def query_info(self) -> None:
        self.request_count += 1
        self.connection.send(b"\xff\xff\xff\xffgetinfo %d" % self.request_count)
        fields = self.connection.recv(2048).split(b"\\")
        require_equal(int(fields[fields.index(b"challenge") + 1]), self.request_count)

    def apply_input(self, record_update: Callable[[], None] = lambda: None) -> None:
        """Sends an input to a tick server, and reads updates until one includes it."""
        self.request_count += 1
        self.input_digest = (self.input_digest * 31 + self.request_count) % MODULUS
        self.connection.send(b"%d\n" % self.request_count)
        input_count = 0
        while input_count < self.request_count:
            tick, _, _, input_count, digest = map(int, self.connection.recv(256).split())
            require_equal(tick, tick if self.tick is None else self.tick + 1)
            self.tick = tick
            record_update()
        require_equal((input_count, digest), (self.request_count, self.input_digest))


@dataclass
class Server:
    """A program and its load. `{port}` in `command` stands for the port number."""

    command: list[str]
    read_paths: list[str]
    transport: str
    send_request: Callable[[Client], None]
    client_count: int
    pause_seconds: tuple[float, float]

    def format_command(self, port: int) -> list[str]:
        return [word.replace("{port}", str(port)) for word in self.command]


def run_command(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def build_server(name: str, directory: Path) -> Server:
    if name == "openarena":
        command = [
            "/usr/games/openarena-server",
            "+set",
            "sv_master1",
            "",
            "+set",
            "sv_master2",
            "",
        ]
        read_paths = ["/usr/share/games/openarena", "/etc/openarena-server"]
        # The server answers one query a second from each address.
        command += OPENARENA_ARGUMENTS.split()
        return Server(command, read_paths, "udp", Client.query_info, 1, (1.0, 1.1))
    if name == "redis":
        command = ["/usr/bin/redis-server", "--port", "{port}", "--protected-mode", "no"]
        return Server([*command, "--save", ""], [], "tcp", Client.increment_counter, 4, (0, 0.02))
    if name == "go":
        run_command("env", "CGO_ENABLED=0", "go", "build", "-o", directory, SOURCES / "server.go")
        command = [str(directory / "server")]
    elif name == "java":
        classes = str(directory / "classes")
        run_command("javac", "-d", classes, SOURCES / "Server.java")
        command = ["/usr/bin/java", "-Xmx512m", "--class-path", classes, "Server", "{port}"]
        return Server(command, [classes], "udp", Client.apply_input, 8, (0, 1 / 30))
    elif name == "python":
        command = ["/usr/bin/python3", str(SOURCES / "server.py")]
    else:
        node_path = run_command("node", "--print", "process.execPath").strip()
        command = [node_path, str(SOURCES / "server.mjs")]
    return Server([*command, "{port}"], command[1:], "udp", Client.apply_input, 8, (0, 1 / 30))


def read_cpu_seconds(process_ids: list[int]) -> float:
    # The clock that clock_getcpuclockid(3) returns.
    return sum(time.clock_gettime(~process_id << 3 | 2) for process_id in process_ids)


def measure_load(
    server: Server, ports: list[int], process_groups: list[list[int]], options: argparse.Namespace
) -> tuple[list[float], list[float]]:
    """Returns the sorted latencies in milliseconds, and the busy cores of each process group."""
    started_at, seconds = time.monotonic() + options.warm_up, options.duration

    def run_client(port: int) -> list[float]:
        client, latencies = Client(server.transport, port), []
        with client.connection:
            while (sent_at := time.monotonic()) < started_at + seconds:
                server.send_request(client)
                if sent_at >= started_at:
                    latencies.append((time.monotonic() - sent_at) * 1e3)
                time.sleep(random.uniform(*server.pause_seconds))
        return latencies

    with ThreadPoolExecutor(len(ports) * server.client_count) as executor:
        results = executor.map(run_client, ports * server.client_count)
        time.sleep(max(0, started_at - time.monotonic()))
        initial_seconds = [read_cpu_seconds(group) for group in process_groups]
        time.sleep(seconds)
        cores = [
            (read_cpu_seconds(group) - initial) / seconds
            for group, initial in zip(process_groups, initial_seconds)
        ]
        return sorted(latency for result in results for latency in result), cores


def wait_until_listening(transport: str, port: int) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not run_command("ss", "-Hln", f"--{transport}", f"sport = {port}"):
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {transport} socket on port {port} after {TIMEOUT_SECONDS} s")
        time.sleep(0.1)


def start_process(command: list[str], directory: str) -> subprocess.Popen[bytes]:
    environment, null = os.environ | {"HOME": directory}, subprocess.DEVNULL
    return subprocess.Popen(command, env=environment, stdin=null, stdout=null, stderr=null)


def stop_processes(processes: list[subprocess.Popen[bytes]]) -> None:
    for process in processes:
        process.kill()
        process.wait()


def measure_pair(server: Server, options: argparse.Namespace, directory: str) -> str:
    """Runs the server unprotected, then on a new cluster, and returns one row of the table."""
    understudy = str(options.understudy)
    ports = list(range(FIRST_PORT, FIRST_PORT + options.matches))
    processes = [start_process(server.format_command(port), directory) for port in ports]
    for port in ports:
        wait_until_listening(server.transport, port)
    process_ids = [process.pid for process in processes]
    baseline, [baseline_cores] = measure_load(server, ports, [process_ids], options)
    stop_processes(processes)

    state = Path(directory, "cluster")
    run_command(understudy, "cluster", "up", "--hosts=3", "--shard-count=1", "--state-dir", state)
    os.environ["UNDERSTUDY_CONFIG"] = str(state / "admin.toml")
    for port in ports:
        arguments = [f"--name=match-{port}", f"--{server.transport}={port}"]
        arguments += [f"--read={path}" for path in server.read_paths]
        run_command(understudy, "match", "start", *arguments, "--", *server.format_command(port))
    routes = [f"match-{port}=127.0.0.1:{port}" for port in ports]
    proxy = start_process([understudy, "proxy", *routes], directory)
    for port in ports:
        wait_until_listening(server.transport, port)
    agent_ids = [int(path.read_text().split()[0]) for path in state.glob("hosts/*/pid")]
    members = run_command("pgrep", "--pgroup", ",".join(map(str, agent_ids))).split()
    replica_ids = [int(member) for member in members if int(member) not in agent_ids]
    groups = [replica_ids, agent_ids, [proxy.pid]]
    latencies, cores = measure_load(server, ports, groups, options)
    matches = json.loads(run_command(understudy, "match", "list", "--json"))
    require_equal([match["epoch"] for match in matches], [1] * len(ports))
    stop_processes([proxy])
    run_command(understudy, "cluster", "down", "--state-dir", state)

    row = "".join(f"{value:12.4f}" for value in [baseline_cores, *cores])
    row += f"{(cores[0] + cores[1]) / baseline_cores:7.2f}x"
    for share in [0.5, 0.99]:
        before, after = (values[int(len(values) * share)] for values in [baseline, latencies])
        row += f"{before:9.2f}{after - before:+8.2f}"
    return f"{row}{len(latencies):9}"


def enter_namespaces() -> None:
    """Restarts this script in private network and PID namespaces, unless it runs in them."""
    if os.getpid() != 1:
        namespaces = ["--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]
        os.execvp("unshare", ["unshare", *namespaces, sys.executable, *sys.argv])
    run_command("ip", "link", "set", "lo", "up")


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", nargs="+", choices=SERVER_NAMES, default=SERVER_NAMES)
    parser.add_argument("--matches", type=int, default=4, help="copies of each server")
    parser.add_argument("--runs", type=int, default=3, help="pairs of measurements")
    # The tick of a server with threads is translated for its first 10 s.
    parser.add_argument("--warm-up", type=float, default=15, help="seconds before each measurement")
    parser.add_argument("--duration", type=float, default=10, help="seconds of each measurement")
    parser.add_argument("--understudy", type=Path, default=REPOSITORY / "target/release/understudy")
    options = parser.parse_args()
    if options.matches < 1 or options.runs < 1 or options.duration < 2 or options.warm_up < 0:
        parser.error("--matches and --runs must be at least 1, --duration 2, and --warm-up 0")
    enter_namespaces()

    print("CPU in cores; latency in ms, unprotected and added")
    print(
        "server     unprotected    replicas      agents       proxy   ratio"
        "      p50   added      p99   added  samples"
    )
    for name in options.servers:
        for _ in range(options.runs):
            with tempfile.TemporaryDirectory(prefix="understudy-overhead-") as directory:
                row = measure_pair(build_server(name, Path(directory)), options, directory)
            print(f"{name:10}{row}", flush=True)


if __name__ == "__main__":
    run_benchmark()
