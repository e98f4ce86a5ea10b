"""A cluster in the current network namespace, and the faults that can be injected into it."""

import glob
import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import time
import tomllib
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from etcd_relay import EtcdRelay
from record import Interval, Members, Record

ETCD_CLIENT_PORTS = (2379, 2381, 2383)
RECOMMENDED_ETCD_FLAGS = "--heartbeat-interval 10 --election-timeout 100 --pre-vote"
# Each agent runs with a group id of its own, by which nftables attributes its TCP connections.
BASE_GROUP_ID = 5000
RULESET = """
table inet audit {
    chain attribute {
        type filter hook output priority 0
    }
    chain faults {
        type filter hook input priority 0
    }
}
"""


def wait_until(condition: Callable[[], object], timeout: float, interval: float = 0.05) -> bool:
    deadline = time.time() + timeout
    while not condition():
        if time.time() > deadline:
            return False
        time.sleep(interval)
    return True


def run_nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def is_halted(target: int) -> bool:
    """Whether no thread of process `target`, or of process group `-target`, can run."""
    for path in glob.glob(f"/proc/{target if target > 0 else '[0-9]*'}/task/*/stat"):
        try:
            state, _, group = Path(path).read_text().rpartition(")")[2].split()[:3]
        except (OSError, ValueError):
            continue  # The thread has exited.
        if (target > 0 or int(group) == -target) and state not in "TtZX":
            return False
    return True


def send_signal(target: int, number: int) -> None:
    try:
        os.kill(target, number)
    except ProcessLookupError:
        pass  # An agent ends replicas that it has replaced.


class Cluster:
    def __init__(self, executable: Path, directory: Path, record: Record) -> None:
        self.executable, self.directory, self.record = executable, directory, record
        self.state_directory = directory / "cluster"
        self.hosts: list[str] = []
        self.options: list[str] = []
        self.etcd_flags = RECOMMENDED_ETCD_FLAGS
        self.etcd_pids: list[int] = []
        self.etcd_relay: EtcdRelay | None = None
        # Seconds that a time namespace adds to CLOCK_MONOTONIC of each host.
        self.clock_offsets: dict[str, int] = {}
        self.open_outages: dict[int, Interval] = {}
        self.link_outages: list[Interval] = []
        os.environ["UNDERSTUDY_CONFIG"] = str(self.state_directory / "admin.toml")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        run_nft(RULESET)

    def try_command(
        self, *arguments: str, host: str | None = None
    ) -> subprocess.CompletedProcess[str]:
        """With `host`, the command runs with the group id and the clock offset of that host."""
        command = [str(self.executable), *arguments]
        group = None if host is None else self.get_group_id(host)
        if host in self.clock_offsets:
            command[:0] = ["unshare", "--time", "--fork", f"--monotonic={self.clock_offsets[host]}"]
        return subprocess.run(
            command, capture_output=True, text=True, timeout=40, group=group, check=False
        )

    def run_command(self, *arguments: str, host: str | None = None) -> str:
        result = self.try_command(*arguments, host=host)
        if result.returncode != 0:
            raise RuntimeError(f"`{' '.join(arguments)}` failed: {result.stderr.strip()}")
        return result.stdout

    def query_json(self, *arguments: str) -> Any:
        return json.loads(self.run_command(*arguments, "--json"))

    def list_matches(self) -> dict[str, Any]:
        matches = {match["name"]: match for match in self.query_json("match", "list")}
        for name, match in matches.items():
            self.record_members(name, match)
        return matches

    def record_members(self, name: str, entry: dict[str, Any]) -> None:
        """Records the members in `entry`, a listed match or an entry of its history."""
        if entry["epoch"] and entry["primary"] and entry["backup"]:
            members = Members(entry["epoch"], time.time(), (entry["primary"], entry["backup"]))
            self.record.listed_members.setdefault(name, []).append(members)

    def connect_api(self, host: str) -> http.client.HTTPSConnection:
        context = ssl.create_default_context(cafile=self.state_directory / "authority/ca.pem")
        ip, port = self.get_address(host, "api")
        return http.client.HTTPSConnection(ip, port, timeout=5, context=context)

    def read_metric(self, host: str, series: str) -> float:
        connection = self.connect_api(host)
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines()
        return next(float(line.split()[-1]) for line in lines if line.startswith(f"{series} "))

    def start_etcd_members(self) -> list[str]:
        """Returns their client URLs, once they have a leader."""
        self.etcd_pids = []
        peers = [f"m{port}=http://127.0.0.1:{port + 1}" for port in ETCD_CLIENT_PORTS]
        urls = [f"http://127.0.0.1:{port}" for port in ETCD_CLIENT_PORTS]
        for peer, url in zip(peers, urls, strict=True):
            name, peer_url = peer.split("=")
            command = f"""etcd --name {name} --initial-cluster {",".join(peers)}
                {self.etcd_flags}
                --listen-client-urls {url} --advertise-client-urls {url}
                --listen-peer-urls {peer_url} --initial-advertise-peer-urls {peer_url}""".split()
            with (self.directory / f"etcd-{name}.log").open("w") as log:
                process = subprocess.Popen(command, cwd=self.directory, stdout=log, stderr=log)
            self.etcd_pids.append(process.pid)
        if not wait_until(self.find_etcd_leader, 20):
            raise RuntimeError("etcd elected no leader within 20 s")
        return urls

    def start_etcd(self) -> None:
        urls = self.start_etcd_members()
        if self.etcd_relay is not None:
            urls = list(map(self.etcd_relay.add_member, ETCD_CLIENT_PORTS))
        self.options += ["--etcd", ",".join(urls)]

    def restart_etcd_without_data(self) -> None:
        """Requires that all members are dead."""
        for directory in self.directory.glob("*.etcd"):
            shutil.rmtree(directory)
        self.log_fault("restart etcd with empty disks")
        self.start_etcd_members()

    def find_etcd_leader(self) -> int | None:
        for port, pid in zip(ETCD_CLIENT_PORTS, self.etcd_pids, strict=True):
            connection = http.client.HTTPConnection("127.0.0.1", port, timeout=0.5)
            try:
                connection.request("POST", "/v3/maintenance/status", "{}")
                status = json.load(connection.getresponse())
            except OSError:
                continue
            if "header" in status and status.get("leader") == status["header"]["member_id"]:
                return pid
        return None

    def try_etcd_write(self, excluded_pid: int) -> bool:
        """Whether a member other than `excluded_pid` commits a write within 0.2 s."""
        port = ETCD_CLIENT_PORTS[self.etcd_pids.index(excluded_pid) - 1]
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=0.2)
        try:
            connection.request("POST", "/v3/kv/put", '{"key": "YXVkaXQ="}')
            return connection.getresponse().status == 200
        except OSError:
            return False

    def list_running_hosts(self) -> list[str]:
        stopped_hosts = {o.hosts[0] for o in self.open_outages.values() if o.match is None}
        return [host for host in self.hosts if host not in stopped_hosts]

    def start_hosts(self, host_count: int, rack_count: int) -> None:
        """With `rack_count` 0, each host has its own rack and can be partitioned."""
        self.options += ["--shard-count", "2"]
        if rack_count > 0:
            self.options += ["--racks", str(rack_count)]
            self.hosts = [f"host-{number}" for number in range(1, host_count + 1)]
            self.run_cluster_up(self.hosts[0])
            return
        for number in range(1, host_count + 1):
            self.hosts.append(f"host-{number}")
            group = self.get_group_id(self.hosts[-1])
            run_nft(
                f"add rule inet audit attribute tcp flags syn skgid {group} ct mark set {group}"
            )
            self.run_cluster_up(self.hosts[-1])

    def run_cluster_up(self, host: str) -> None:
        location = ["--hosts", str(len(self.hosts)), "--state-dir", str(self.state_directory)]
        self.run_command("cluster", "up", *location, *self.options, host=host)

    def get_group_id(self, host: str) -> int:
        return BASE_GROUP_ID + self.hosts.index(host)

    def get_host_directory(self, host: str) -> Path:
        return self.state_directory / "hosts" / host

    def get_agent_pid(self, host: str) -> int:
        return int((self.get_host_directory(host) / "pid").read_text())

    def get_arbiter_pid(self) -> int:
        return int((self.state_directory / "arbiter" / "pid").read_text())

    def get_gateway_pid(self, gateway: str) -> int:
        return int((self.state_directory / "gateways" / gateway / "pid").read_text())

    def find_replica_pid(self, host: str, match: str) -> int:
        replicas = self.query_json("host", "replicas", host)
        return int(next(replica["process_id"] for replica in replicas if replica["name"] == match))

    def read_settings(self, host: str) -> dict[str, Any]:
        return tomllib.loads((self.get_host_directory(host) / "agent.toml").read_text())

    def get_address(self, host: str, purpose: str) -> tuple[str, int]:
        ip, port = self.read_settings(host)[f"{purpose}_address"].split(":")
        return ip, int(port)

    def log_fault(self, description: str) -> None:
        self.record.faults.append((time.time(), description))

    def halt_process(
        self, target: int, number: int, host: str | None = None, match: str | None = None
    ) -> None:
        """Sends SIGSTOP or SIGKILL, and opens an outage of `host` once the signal has acted."""
        self.log_fault(f"{signal.Signals(number).name} {target} {host or ''} {match or ''}")
        send_signal(target, number)
        if wait_until(lambda: is_halted(target), 2, 0.002) and host is not None:
            outage = Interval(time.time(), hosts=(host,), match=match)
            if self.open_outages.setdefault(target, outage) is outage:
                self.record.outages.append(outage)

    def wait_for_exit(self, pid: int, timeout: float) -> bool:
        return wait_until(lambda: is_halted(pid), timeout)

    def close_outage(self, target: int) -> None:
        if outage := self.open_outages.pop(target, None):
            outage.end = time.time()

    def resume_process(self, target: int) -> None:
        self.close_outage(target)
        self.log_fault(f"SIGCONT {target}")
        send_signal(target, signal.SIGCONT)

    def stop_hosts(self, *hosts: str) -> None:
        for host in hosts:
            send_signal(-self.get_agent_pid(host), signal.SIGSTOP)
        for host in hosts:
            self.halt_process(-self.get_agent_pid(host), signal.SIGSTOP, host)

    def resume_hosts(self, *hosts: str) -> None:
        for host in hosts:
            self.resume_process(-self.get_agent_pid(host))

    def kill_hosts(self, *hosts: str) -> None:
        for host in hosts:
            self.halt_process(-self.get_agent_pid(host), signal.SIGKILL, host)

    def save_disk(self, host: str) -> None:
        directory = self.get_host_directory(host)
        self.stop_hosts(host)
        shutil.copytree(directory / "state", directory / "old-state", dirs_exist_ok=True)
        self.resume_hosts(host)

    def restart_hosts(self, *hosts: str, disk: str = "current") -> None:
        """Restarts dead hosts with their `current` state directory, an `empty` or an `old` one."""
        for host in hosts:
            directory = self.get_host_directory(host)
            if disk != "current":
                shutil.rmtree(directory / "state")
            if disk == "old":
                shutil.copytree(directory / "old-state", directory / "state")
            self.close_outage(self.get_agent_pid(host))
            self.close_outage(-self.get_agent_pid(host))
        self.log_fault(f"restart {hosts} with {disk} disk")
        self.run_cluster_up(hosts[0])

    def drop_packets(self, description: str, selectors: Iterable[str]) -> None:
        self.log_fault(description)
        run_nft("".join(f"add rule inet audit faults {selector} drop\n" for selector in selectors))

    def cut_links(self, links: list[tuple[str, str]]) -> None:
        """Drops the peer traffic from the first to the second host of each link."""
        selectors = []
        for source, destination in links:
            source_port = self.get_address(source, "peer")[1]
            destination_port = self.get_address(destination, "peer")[1]
            selectors += [
                f"udp sport {source_port} udp dport {destination_port}",
                f"ct mark {self.get_group_id(source)} tcp dport {destination_port}",
                f"ct mark {self.get_group_id(destination)} tcp sport {source_port}",
            ]
        self.drop_packets(f"cut {links}", selectors)
        outages = [Interval(time.time(), hosts=link) for link in links]
        self.link_outages += outages
        self.record.outages += outages

    def partition_hosts(self, *side: str) -> None:
        links = [(inner, outer) for inner in side for outer in self.hosts if outer not in side]
        self.cut_links(links + [(outer, inner) for inner, outer in links])

    def cut_etcd(self, host: str) -> None:
        mark = self.get_group_id(host)
        selectors = [f"ct mark {mark} tcp dport {port}" for port in ETCD_CLIENT_PORTS]
        self.drop_packets(f"cut {host} from etcd", selectors)

    def cut_players(self, host: str, directions: Iterable[str] = ("sport", "dport")) -> None:
        port = self.get_address(host, "player")[1]
        selectors = [f"udp {direction} {port}" for direction in directions]
        self.drop_packets(f"cut {host} from players: {selectors}", selectors)

    def heal_network(self) -> None:
        while self.link_outages:
            self.link_outages.pop().end = time.time()
        self.log_fault("heal")
        run_nft("flush chain inet audit faults")
