#!/usr/bin/env python3
"""Compares Redis on Understudy with Redis Sentinel: CPU for a write, gap at a failure, lost writes.

One client sends INCR in a closed loop, and checks every reply. The host of the primary then stops
without notice. In the `cut` runs its replication traffic is dropped for 100 ms before that. All
processes run in private network and PID namespaces.
"""

import argparse
import os
import signal
import socket
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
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
from measure_spare_modes import Cluster

SYSTEM_NAMES = ["sentinel", "sentinel-wait", "understudy"]
REDIS_PORT = 7000
SENTINEL_PORT = 7100
SENTINEL_COUNT = 3
SENTINEL_TIMEOUT_MS = 200
# A client of Sentinel asks for the primary again after this time without a reply.
CLIENT_TIMEOUT_SECONDS = 0.15
CUT_SECONDS = 0.1
# The client writes for this long before the failure, and after the first reply that follows it.
MARGIN_SECONDS = 0.5

Reply = bytes | list["Reply"]


class Connection:
    """A Redis connection."""

    def __init__(self, port: int, timeout_seconds: float = TIMEOUT_SECONDS) -> None:
        self.socket = socket.create_connection(("127.0.0.1", port), timeout_seconds)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb")

    def read_reply(self) -> Reply:
        line = self.reader.readline().strip()
        if line[:1] in (b"", b"-"):
            raise ConnectionError(f"expected a reply, got {line!r}")
        if line[:1] == b"*":
            return [self.read_reply() for _ in range(int(line[1:]))]
        return self.reader.read(int(line[1:]) + 2)[:-2] if line[:1] == b"$" else line[1:]

    def run_commands(self, *commands: str) -> Reply:
        """Sends `commands` together, and returns the first reply once all have arrived."""
        self.socket.sendall("".join(f"{command}\r\n" for command in commands).encode())
        first_reply, *_ = (self.read_reply() for _ in commands)
        return first_reply


def parse_integer(reply: Reply) -> int:
    if isinstance(reply, list):
        raise TypeError(f"expected an integer, got {reply!r}")
    return int(reply)


@dataclass
class System:
    """A running Redis with its copies."""

    connect_client: Callable[[], Connection]
    commands: list[str]
    process_ids: list[int]
    # The nft expression that matches the traffic from the primary to its copies.
    replication_filter: str
    stop_primary: Callable[[], None]


def wait_until(
    description: str, is_met: Callable[[], bool], timeout_seconds: float = TIMEOUT_SECONDS
) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not is_met():
        if time.monotonic() > deadline:
            raise TimeoutError(f"expected {description} within {timeout_seconds} s")
        time.sleep(0.1)


def format_set(ports: list[int]) -> str:
    return "{ " + ", ".join(map(str, ports)) + " }"


def has_discovered_peers(port: int, copy_count: int) -> bool:
    sentinel = Connection(port)
    peers = [sentinel.run_commands(f"SENTINEL {kind} main") for kind in ["replicas", "sentinels"]]
    return [len(entries) for entries in peers] == [copy_count - 1, SENTINEL_COUNT - 1]


@contextmanager
def start_sentinel(directory: str, copy_count: int, waits: bool) -> Iterator[System]:
    processes = []
    for port in range(REDIS_PORT, REDIS_PORT + copy_count):
        command = ["redis-server", "--port", str(port), "--bind", "127.0.0.1", "--save", ""]
        command += ["--dir", directory, "--dbfilename", f"{port}.rdb"]
        command += ["--repl-diskless-sync-delay", "0"]
        command += ["--replicaof", "127.0.0.1", str(REDIS_PORT)] if port > REDIS_PORT else []
        processes.append(start_process(command, directory))
        wait_until_listening("tcp", port)
    primary, wait_command = Connection(REDIS_PORT), f"WAIT {copy_count - 1} 100"
    primary.run_commands("SET ready 1")
    wait_until(
        "all replicas", lambda: parse_integer(primary.run_commands(wait_command)) == copy_count - 1
    )
    sentinel_ports = range(SENTINEL_PORT, SENTINEL_PORT + SENTINEL_COUNT)
    for port in sentinel_ports:
        path = Path(directory, f"{port}.conf")
        path.write_text(
            f"port {port}\nbind 127.0.0.1\nsentinel monitor main 127.0.0.1 {REDIS_PORT} 2\n"
            f"sentinel down-after-milliseconds main {SENTINEL_TIMEOUT_MS}\n"
            "sentinel failover-timeout main 2000\n"
        )
        processes.append(start_process(["redis-server", str(path), "--sentinel"], directory))
        wait_until_listening("tcp", port)
    wait_until(
        "sentinels that know all peers",
        lambda: all(has_discovered_peers(port, copy_count) for port in sentinel_ports),
    )

    def connect_client() -> Connection:
        address = Connection(SENTINEL_PORT).run_commands("SENTINEL get-master-addr-by-name main")
        assert isinstance(address, list)
        return Connection(parse_integer(address[1]), CLIENT_TIMEOUT_SECONDS)

    replicas = primary.run_commands("CLIENT LIST TYPE replica")
    assert isinstance(replicas, bytes)
    ports = [int(line.split()[1].rsplit(b":", 1)[1]) for line in replicas.splitlines()]
    yield System(
        connect_client,
        ["INCR counter", "WAIT 1 0"] if waits else ["INCR counter"],
        [process.pid for process in processes],
        f"tcp sport {REDIS_PORT} tcp dport {format_set(ports)}",
        lambda: processes[0].send_signal(signal.SIGSTOP),
    )
    stop_processes(processes)


def kill_agents(agent_ids: list[int]) -> None:
    """Waits for their exit too: as process 1 of its namespace, this script is their parent."""
    for agent_id in agent_ids:
        os.killpg(agent_id, signal.SIGKILL)
        with suppress(ChildProcessError):
            os.waitpid(agent_id, 0)


def list_udp_ports(process_ids: list[int]) -> list[int]:
    lines = run_command("ss", "-Hulnp").splitlines()
    owned_lines = [line for line in lines if any(f"pid={it}," in line for it in process_ids)]
    return sorted({int(line.split()[3].rsplit(":", 1)[1]) for line in owned_lines})


@contextmanager
def start_understudy(directory: str, copy_count: int, understudy: Path) -> Iterator[System]:
    cluster = Cluster(understudy, Path(directory, "cluster"))
    arguments = ["--name=match", f"--tcp={REDIS_PORT}"]
    # Release 0.2.0 lacks this option, and has four copies.
    arguments += [] if copy_count == 4 else [f"--copies={copy_count}"]
    command = ["/usr/bin/redis-server", "--port", str(REDIS_PORT), "--save", ""]
    run_command(understudy, "match", "start", *arguments, "--", *command, "--protected-mode", "no")
    proxy = start_process([str(understudy), "proxy", f"match=127.0.0.1:{REDIS_PORT}"], directory)
    wait_until_listening("tcp", REDIS_PORT)
    hosts = [host["name"] for host in cluster.query_json("host", "list")]

    def list_processes() -> list[int]:
        return [process_id for host in hosts for process_id in cluster.list_processes(host)]

    wait_until("all copies", lambda: len(list_processes()) >= len(hosts) + copy_count)
    primary_id = cluster.get_agent_id(cluster.wait_for_spare(1)["primary"])
    other_ids = [it for it in map(cluster.get_agent_id, hosts) if it != primary_id]
    source_ports, target_ports = list_udp_ports([primary_id]), list_udp_ports(other_ids)
    yield System(
        lambda: Connection(REDIS_PORT),
        ["INCR counter"],
        [*list_processes(), proxy.pid],
        f"udp sport {format_set(source_ports)} udp dport {format_set(target_ports)}",
        lambda: os.killpg(primary_id, signal.SIGSTOP),
    )
    require_equal(cluster.query_json("match", "show", "match")["drift_count"], 0)
    stop_processes([proxy])
    kill_agents([primary_id, *other_ids])
    run_command(understudy, "cluster", "down", "--state-dir", cluster.directory)


def measure_writes(system: System, seconds: float) -> str:
    """Returns the median latency, the rate and the CPU time of a write without a failure."""
    connection, latencies = system.connect_client(), list[float]()
    connection.socket.settimeout(TIMEOUT_SECONDS)
    initial_value = parse_integer(connection.run_commands(*system.commands))
    initial_seconds, deadline = read_cpu_seconds(system.process_ids), time.monotonic() + seconds
    while (sent_at := time.monotonic()) < deadline:
        value = parse_integer(connection.run_commands(*system.commands))
        latencies.append(time.monotonic() - sent_at)
        require_equal(value, initial_value + len(latencies))
    cpu_seconds = (read_cpu_seconds(system.process_ids) - initial_seconds) / len(latencies)
    median = sorted(latencies)[len(latencies) // 2]
    return f"{median * 1e3:9.3f}{len(latencies) / seconds:10.0f}{cpu_seconds * 1e6:9.0f}"


def inject_failure(system: System, is_cut: bool, has_failed: threading.Event) -> None:
    if is_cut:
        rule = f"type filter hook input priority 0; {system.replication_filter} drop;"
        run_command("nft", f"table ip failure {{ chain input {{ {rule} }}; }}")
        time.sleep(CUT_SECONDS)
    system.stop_primary()
    has_failed.set()


def measure_failure(system: System, is_cut: bool) -> str:
    """Returns the longest gap between replies, and the acknowledged writes that were lost."""
    connection: Connection | None = system.connect_client()
    has_failed = threading.Event()
    threading.Timer(MARGIN_SECONDS, inject_failure, [system, is_cut, has_failed]).start()
    replied_at, gap, lost_count = time.monotonic(), 0.0, 0
    previous_value, deadline = None, float("inf")
    while replied_at < deadline:
        if time.monotonic() > replied_at + TIMEOUT_SECONDS:
            raise TimeoutError(f"expected a reply within {TIMEOUT_SECONDS} s of the failure")
        is_after_failure = has_failed.is_set()
        try:
            connection = connection or system.connect_client()
            value = parse_integer(connection.run_commands(*system.commands))
        except OSError:
            connection = None
            continue
        # A write without a reply may have been applied, so only a lower value is an error.
        lost_count += 0 if previous_value is None else max(0, previous_value + 1 - value)
        gap = max(gap, time.monotonic() - replied_at)
        previous_value, replied_at = value, time.monotonic()
        if is_after_failure:
            deadline = min(deadline, replied_at + MARGIN_SECONDS)
    run_command("nft", "flush", "ruleset")
    return f"{gap * 1e3:9.0f}{lost_count:13}"


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--systems", nargs="+", choices=SYSTEM_NAMES, default=SYSTEM_NAMES)
    parser.add_argument("--failures", nargs="+", choices=["stop", "cut"], default=["stop", "cut"])
    parser.add_argument("--copies", type=int, choices=[3, 4], default=3, help="with the primary")
    parser.add_argument("--runs", type=int, default=3, help="of each system and failure")
    # Redis has threads, so its main thread is translated for the first 10 s of a match.
    parser.add_argument("--warm-up", type=float, default=12, help="seconds of unmeasured writes")
    # Each agent checks its system directories once in 15 s, which a shorter window misses or overstates.
    parser.add_argument("--duration", type=float, default=15, help="seconds without a failure")
    parser.add_argument("--understudy", type=Path, default=REPOSITORY / "target/release/understudy")
    options = parser.parse_args()
    if options.runs < 1 or min(options.warm_up, options.duration) < 1:
        parser.error("--runs, --warm-up and --duration must be at least 1")
    enter_namespaces()

    print("system         failure   p50 ms  writes/s   CPU µs   gap ms  lost writes")
    for failure in options.failures * options.runs:
        for name in options.systems:
            with (
                tempfile.TemporaryDirectory(prefix="understudy-redis-") as directory,
                start_understudy(directory, options.copies, options.understudy)
                if name == "understudy"
                else start_sentinel(directory, options.copies, name == "sentinel-wait") as system,
            ):
                measure_writes(system, options.warm_up)
                row = measure_writes(system, options.duration)
                row += measure_failure(system, failure == "cut")
            print(f"{name:15}{failure:7}{row}", flush=True)


if __name__ == "__main__":
    run_benchmark()
