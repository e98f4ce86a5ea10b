"""Runs matches and players on a cluster, and completes the record at the end of a scenario."""

import json
import random
import struct
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from local_cluster import Cluster, wait_until
from player_process import PlayerGroup, PlayerProcess, wait_for_closes, wait_for_inputs
from players import Player, Recorder
from protocol_player import ProtocolPlayer
from record import GAME_PORT, Interval, Members, Outcome, Record, get_seal_quorum_size
from recording_backend import BACKEND_PORT, Backend

# The arena in MiB and the inputs per second of each player, in rotation over the matches.
MATCH_PROFILES = ((8, 125), (1, 20), (32, 30), (2, 20), (1, 10), (4, 10))
# The documented 3 s after the exit, and 1 s for the exit itself and the arbiter write.
END_LIMIT_SECONDS = 4


def read_console_chunks(directory: Path) -> list[tuple[int, str]]:
    """Returns the offset and the text of each chunk of output in the directory of a match."""
    header, chunks = struct.Struct("<4sIQ16x"), []
    for path in directory.glob("console.*"):
        data, position = path.read_bytes(), 0
        while position + header.size <= len(data):
            magic, length, offset = header.unpack_from(data, position)
            if magic != b"\xf5RC1":
                raise RuntimeError(f"{path} has no chunk at position {position}")
            position += header.size + length
            chunks.append((offset, data[position - length : position].decode()))
    if not chunks:
        raise RuntimeError(f"{directory} has no output")
    return chunks


class Harness:
    def __init__(self, executable: Path, game: Path, directory: Path, seed: int) -> None:
        self.game, self.directory = game, directory
        self.random = random.Random(seed)
        self.record = Record()
        self.cluster = Cluster(executable, directory, self.record)
        self.recorder = Recorder()
        self.recorder.start()
        self.players: list[Player] = []
        self.proxy_ips: dict[str, str] = {}
        self.log_followers: dict[str, subprocess.Popen[bytes]] = {}
        self.tokens: dict[str, str] = {}
        # The GAME_LOOP of each match that has a fixed tick rate and no TCP port.
        self.fixed_loops: dict[str, str] = {}
        self.player_processes: list[PlayerProcess] = []
        self.pool = ThreadPoolExecutor(16)
        self.start_options: list[str] = []  # Further options of every `match start`.
        self.backend: Backend | None = None
        self.copy_count = 4
        self.has_page_spares = False
        self.drained_hosts: set[str] = set()
        # The members of each match when `wait_for_copies` last returned.
        self.protected_members: dict[str, list[str]] = {}

    def start_backend(self) -> None:
        """Makes every match that starts from now on call the backend."""
        self.backend = Backend(self.record)
        self.backend.start()
        self.record.has_backend = True
        self.start_options += ["--connect", f"127.0.0.1:{BACKEND_PORT}"]
        self.start_options += ["--env", f"GAME_BACKEND_PORT={BACKEND_PORT}"]

    def disable_second_spares(self) -> None:
        """Precedes `start_fleet` in a scenario whose faults need a host without a copy of the match."""
        self.cluster.options += ["--second-spares", "false"]
        self.copy_count = min(self.copy_count, 3)

    def set_copy_count(self, copy_count: int) -> None:
        self.start_options += ["--copies", str(copy_count)]
        self.copy_count = copy_count

    def enable_page_spares(self) -> None:
        self.start_options += ["--spare", "pages"]
        self.copy_count, self.has_page_spares = 2, True

    def start_fleet(
        self, host_count: int, rack_count: int = 0, match_count: int = 6, has_etcd: bool = False
    ) -> Cluster:
        if has_etcd:
            self.cluster.start_etcd()
        self.cluster.start_hosts(host_count, rack_count)
        self.host_names = {self.cluster.get_address(h, "player"): h for h in self.cluster.hosts}
        names = [f"match-{index}" for index in range(match_count)]
        list(self.pool.map(self.start_match, names, range(match_count)))
        if names:
            self.connect_matches(names)
            self.wait_for_copies()
        return self.cluster

    def build_start_command(
        self, name: str, profile_index: int, drift_interval: int = 0
    ) -> list[str]:
        arena = MATCH_PROFILES[profile_index % len(MATCH_PROFILES)][0]
        loop = self.fixed_loops.get(name)
        loop_option = f"--env GAME_LOOP={loop}" if loop else f"--tcp {GAME_PORT}"
        options = f"match start --name {name} --udp {GAME_PORT} {loop_option}"
        program = [str(self.game), str(arena), str(drift_interval)]
        return [*options.split(), *self.start_options, "--", *program]

    def start_match(self, name: str, profile_index: int, drift_interval: int = 0) -> None:
        self.cluster.run_command(*self.build_start_command(name, profile_index, drift_interval))

    def prepare_matches(self, names: list[str]) -> None:
        """Starts a proxy, and for each match issues a token and starts a log follower."""
        executable = str(self.cluster.executable)
        for name in names:
            self.record.outcomes[name] = Outcome()
            self.proxy_ips[name] = f"127.0.1.{len(self.proxy_ips) + 1}"
            token = self.cluster.run_command("match", "token", name, "--session-limit", "64")
            self.tokens[name] = token.strip()
            with (self.directory / f"{name}.out").open("w") as output:
                command = [executable, "match", "logs", name, "--follow"]
                self.log_followers[name] = subprocess.Popen(command, stdout=output, stderr=output)
        routes = [f"{name}={self.proxy_ips[name]}:{GAME_PORT}" for name in names]
        with (self.directory / "proxy.log").open("a") as log:
            command = [executable, "proxy", "--threads", "1", *routes]
            proxy = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)
        self.proxy_pid = proxy.pid
        if proxy.stdout is None or proxy.stdout.readline() != b"ready\n":
            raise RuntimeError("the proxy did not print `ready`")

    def connect_matches(self, names: list[str]) -> None:
        self.prepare_matches(names)
        for index, name in enumerate(names):
            self.join_players(name, MATCH_PROFILES[index % len(MATCH_PROFILES)][1])
        has_joined = wait_until(lambda: all(s.updates for s in self.record.sessions), 10)
        self.expect_true("join", has_joined, "a player received no update within 10 s")

    def build_player_group(self, name: str, input_rate: int) -> PlayerGroup:
        has_tcp = name not in self.fixed_loops
        return PlayerGroup(
            name, self.proxy_ips[name], self.tokens[name], self.host_names, has_tcp, input_rate
        )

    def join_players(self, name: str, input_rate: int) -> list[Player]:
        players = self.build_player_group(name, input_rate).create_players()
        for player in players:
            self.add_player(player)
        return players

    def add_player(self, player: Player) -> None:
        self.players.append(player)
        self.record.sessions.append(player.session)
        self.recorder.new_players.put(player)

    def start_relay(self) -> None:
        """Delays, reorders and duplicates the datagrams of all agents until the scenario ends."""
        for player in self.players:
            if isinstance(player, ProtocolPlayer):
                player.is_duplication_expected = True
        ip = self.cluster.get_address(self.cluster.hosts[0], "peer")[0]
        script, seed = Path(__file__).with_name("relay.py"), self.random.getrandbits(32)
        relay = subprocess.Popen([sys.executable, script, ip, str(seed)], stdout=subprocess.PIPE)
        if relay.stdout is None or relay.stdout.readline() != b"ready\n":
            raise RuntimeError("the relay did not print `ready`")
        self.cluster.log_fault("delay, reorder and duplicate datagrams")

    def expect_true(self, rule: str, condition: object, detail: str) -> None:
        if not condition:
            self.record.failed_expectations.append((rule, detail))
            self.cluster.log_fault(f"FAILED {rule}")

    def list_live_matches(self) -> list[str]:
        return [
            name
            for name, outcome in self.record.outcomes.items()
            if outcome.loss_time is None and not outcome.has_exited_early
        ]

    def get_members(self, name: str) -> Members:
        """Returns the latest route that was announced to a player."""
        return max(max(s.routes) for s in self.record.sessions if s.match == name and s.routes)

    def pick_members(self) -> Members:
        return self.get_members(self.random.choice(self.list_live_matches()))

    def list_member_hosts(self, name: str) -> list[str]:
        """Returns the members from before the current faults, unless the route names all of them."""
        if self.copy_count == 2:
            return list(self.get_members(name).hosts[:2])
        return self.protected_members[name]

    def pick_fatal_hosts(self) -> list[str]:
        """Returns the primary of a match, and the fewest followers without which it cannot be sealed."""
        hosts = self.list_member_hosts(self.random.choice(self.list_live_matches()))
        follower_count = len(hosts) - get_seal_quorum_size(len(hosts))
        return [hosts[0], *self.random.sample(hosts[1:], follower_count)]

    def list_matches_without_seal_quorum(self, *failed_hosts: str) -> list[str]:
        """Returns the matches that cannot continue while `failed_hosts` are down."""
        return [
            name
            for name in self.list_live_matches()
            if (hosts := self.list_member_hosts(name))[0] in failed_hosts
            and len(set(hosts) - set(failed_hosts)) < get_seal_quorum_size(len(hosts))
        ]

    def list_matches_needing_claim(self, *failed_hosts: str) -> list[str]:
        """Returns the matches that lack their primary or a commit quorum without `failed_hosts`."""
        return [
            name
            for name in self.list_live_matches()
            if (hosts := self.list_member_hosts(name))[0] in failed_hosts
            or len(set(hosts) - set(failed_hosts)) < min(3, len(hosts))
        ]

    @contextmanager
    def exempt_matches(self, names: list[str], is_held: bool = False) -> Iterator[None]:
        """Suspends P5 for `names`. With `is_held`, they must also send no new output."""
        intervals = [Interval(time.time(), match=name) for name in names]
        self.record.exemptions += intervals
        if is_held:
            self.record.holds += intervals
        yield
        for interval in intervals:
            interval.end = time.time()

    def exempt_until_etcd_quorum(self, names: list[str], excluded_pid: int) -> None:
        """Suspends P5 for `names` until the start of the last etcd write that fails."""
        start_time = last_failure_time = time.time()

        def try_write() -> bool:
            nonlocal last_failure_time
            attempt_time = time.time()
            is_committed = self.cluster.try_etcd_write(excluded_pid)
            if not is_committed:
                last_failure_time = attempt_time
            return is_committed

        if not wait_until(try_write, 10, 0.01):
            raise RuntimeError("etcd committed no write within 10 s")
        self.record.exemptions += [Interval(start_time, last_failure_time, match=n) for n in names]
        self.cluster.log_fault("etcd commits writes")

    def wait_for_progress(self, timeout: float = 10) -> None:
        """Waits until each player has seen the effect of an input that it sends from now on."""
        names = self.list_live_matches()
        counts = [
            (session, len(session.inputs))
            for session in self.record.sessions
            if session.match in names and not session.has_left and session.close_reason is None
            if all(exemption.end < time.time() for exemption in session.exemptions)
        ]
        wait_until(
            lambda: all(s.updates and s.updates[-1].applied_count > n for s, n in counts), timeout
        )

    def wait_for_copies(self) -> None:
        """Waits until each match has all the copies for which there are running hosts."""
        hosts = set(self.cluster.list_running_hosts())
        host_count = len(hosts - self.drained_hosts)

        def has_all_copies(match: dict[str, Any]) -> bool:
            return (
                match["state"] == "protected"
                and len(match["members"]) >= min(self.copy_count, host_count)
                and hosts.issuperset(match["members"])
                and not (self.has_page_spares and host_count > 2 and match["spare"] is None)
            )

        def list_incomplete_matches() -> list[str]:
            matches = self.cluster.list_matches()
            live_matches = [matches[name] for name in self.list_live_matches()]
            self.protected_members = {match["name"]: match["members"] for match in live_matches}
            return [json.dumps(match) for match in live_matches if not has_all_copies(match)]

        if not wait_until(lambda: not list_incomplete_matches(), 30, 0.2):
            raise RuntimeError(f"copies are missing after 30 s: {list_incomplete_matches()}")

    def wait_for_protection(self) -> None:
        self.wait_for_progress()
        self.wait_for_copies()

    def record_stored_console(self, name: str, host: str, match_id: str = "*") -> None:
        """Records the output that `host` stores for `match logs`, even if it cannot answer now.

        `match_id` is required if the host stores several matches.
        """
        (directory,) = self.cluster.get_host_directory(host).glob(f"state/results/{match_id}")
        self.record.outcomes[name].stored_chunks += read_console_chunks(directory)

    def expect_matches_ended(self) -> None:
        """Requires the state `ended` of every match that is not lost within END_LIMIT_SECONDS."""
        names = [name for name, o in self.record.outcomes.items() if o.loss_time is None]

        def have_all_ended() -> bool:
            matches = self.cluster.list_matches()
            return all(matches[name]["state"] == "ended" for name in names)

        detail = f"a match is not `ended` {END_LIMIT_SECONDS} s after `match stop`"
        self.expect_true("end.delay", wait_until(have_all_ended, END_LIMIT_SECONDS, 0.1), detail)

    def finish_scenario(self) -> None:
        """Waits for all inputs, stops the matches and collects what the commands report."""
        self.wait_for_progress()
        names = self.list_live_matches()
        for player in self.players:
            player.is_sending = False
        sessions = [s for s in self.record.sessions if s.match in names and not s.has_left]
        sessions = [session for session in sessions if session.expected_close_reason is None]
        wait_for_inputs(sessions)
        list(self.pool.map(PlayerProcess.finish_inputs, self.player_processes))
        self.record.end_time = time.time()
        self.cluster.log_fault("stop all matches")
        for result in self.pool.map(lambda n: self.cluster.try_command("match", "stop", n), names):
            self.expect_true("cli.stop", result.returncode == 0, result.stderr)
        self.expect_matches_ended()
        wait_for_closes(sessions, self.record.sessions)
        for child in self.pool.map(PlayerProcess.collect_result, self.player_processes):
            self.record.sessions += child.sessions
            self.recorder.longest_stall = max(self.recorder.longest_stall, child.longest_stall)
            self.expect_true("protocol", child.is_complete, "a recorder raised an exception")
        if self.backend is not None:
            wait_until(lambda: all(c.is_closed for c in self.record.backend_connections), 5)
            self.expect_true("protocol", self.backend.is_alive(), "the backend raised an exception")
            self.backend.is_stopping = True
        uncollected_names = [name for name, o in self.record.outcomes.items() if not o.state]
        list(self.pool.map(self.collect_outcome, uncollected_names))
        self.expect_true("protocol", self.recorder.is_alive(), "the recorder raised an exception")

    def collect_outcome(self, name: str) -> None:
        outcome = self.record.outcomes[name]
        if outcome.loss_time is not None:  # The docs set no limit for recording a loss.
            wait_until(lambda: self.cluster.query_json("match", "show", name)["ended_at"], 5, 0.3)
        match = self.cluster.query_json("match", "show", name)
        (self.directory / f"{name}.json").write_text(json.dumps(match, indent=1))
        outcome.state, outcome.drift_count = match["state"], match["drift_count"]
        outcome.memory_drift_step = match["memory_drift_step"]
        for entry in match["history"]:
            self.cluster.record_members(name, entry)
        outcome.exit_status = json.dumps(match["exit_status"])
        if outcome.state != "ended":
            return
        has_exited = wait_until(lambda: self.log_followers[name].poll() is not None, 5)
        self.expect_true("logs.follow", has_exited, f"{name}: `logs --follow` outlives the match")
        outcome.tick_logs["logs --follow"] = (self.directory / f"{name}.out").read_text()
        outcome.tick_logs["logs"] = self.cluster.run_command("match", "logs", name)
        output_directory = self.directory / f"{name}-files"
        self.cluster.run_command("match", "files", name, "--output-dir", str(output_directory))
        outcome.tick_logs["files"] = (output_directory / "home/match/ticks.log").read_text()
        outcome.received_signal_count = int(
            (output_directory / "home/match/signal_count").read_text()
        )
