"""A busy fleet is upgraded from the previous release by the steps of docs/upgrading.md and the changelog.

Needs UNDERSTUDY_BINARY, and a build of that release in UNDERSTUDY_OLD_BINARY with libunderstudy_capi.so
beside it. That release writes the configuration, and all players use its library or its proxy.
Matches start and end throughout. A match ends only at the end of its lifetime, and never to admit a restart.
"""

import itertools
import json
import os
import pathlib
import re
import signal
import subprocess
import sys
import threading
import time

NEW = os.environ.setdefault("NEW_BINARY", os.path.abspath(os.environ["UNDERSTUDY_BINARY"]))
OLD = os.environ["UNDERSTUDY_BINARY"] = os.path.abspath(os.environ["UNDERSTUDY_OLD_BINARY"])
sys.path.insert(0, str(pathlib.Path(__file__).parents[1] / "history"))
from fleet_harness import Backend, Fleet, PlayerPool, run_case, wait_until

HOST_COUNT, RACK_COUNT = 8, 4
MATCH_COUNT, MATCH_LIFETIME_S = 24, 60
LIBRARY_PLAYER_COUNT = 6


class Load(threading.Thread):
    """Keeps MATCH_COUNT matches playing, and replaces each after MATCH_LIFETIME_S."""

    def __init__(self, fleet):
        super().__init__(daemon=True)
        self.fleet, self.pool, self.numbers = fleet, PlayerPool(), itertools.count()
        self.running, self.results, self.refusals = {}, {}, []
        self.is_stopping, self.error = False, None

    def start_match(self):
        number = next(self.numbers)
        name, port = f"match-{number}", 21000 + number
        result = self.fleet.start_match(name, "--record", has_backend=number % 4 == 0, check=False)
        if result.returncode:
            self.refusals.append(result.stderr.strip())
            return
        command = [OLD, "proxy", f"{name}=127.0.0.1:{port}"]
        environment = self.fleet.environment | {"UNDERSTUDY_LOG": "error"}
        proxy = subprocess.Popen(command, env=environment, stdout=subprocess.PIPE)
        proxy.stdout.readline()
        tokens, hashes = [port, *self.fleet.create_tokens(name, LIBRARY_PLAYER_COUNT + 1)], {}
        unused_token = tokens.pop()
        players = [
            self.pool.add_player(token, name, is_tcp=index == 1, hashes=hashes)
            for index, token in enumerate(tokens)
        ]
        self.running[name] = (time.time(), players, proxy, unused_token)

    def stop_match(self, name):
        _, players, proxy, unused_token = self.running.pop(name)
        # The agents that this token lists may have been upgraded since its issue.
        players.append(self.pool.add_player(unused_token, name))
        assert wait_until(lambda: players[-1].tick, 15), (name, players[-1].reason)
        assert not any(it.reason for it in players), (name, [it.reason for it in players])
        summary = json.loads(self.fleet.run_command("match", "stop", name, "--json").stdout)
        assert summary["exit_status"] == {"exited": 7}, summary
        assert wait_until(lambda: all(it.has_final_update for it in players), 15), name
        proxy.terminate()
        self.results[name] = self.read_results(OLD, name)

    def read_results(self, binary, name):
        def run_command(*arguments):
            command = [binary, "match", *arguments]
            result = subprocess.run(
                command, env=self.fleet.environment, capture_output=True, check=False
            )
            assert not result.returncode, (command, result.stderr)
            return result.stdout

        directory = self.fleet.directory / f"download-{next(self.numbers)}"
        run_command("files", name, "-o", directory)
        run_command("recording", name, "--output", directory / "recording")
        output = run_command("logs", name)
        assert output.endswith(b"END\n") and b"ERROR" not in output, name
        paths = filter(pathlib.Path.is_file, directory.rglob("*"))
        return output, {path.relative_to(directory): path.read_bytes() for path in paths}

    def run(self):
        try:
            while not self.is_stopping:
                time.sleep(MATCH_LIFETIME_S / MATCH_COUNT / 4)
                for name, (started_at, *_) in list(self.running.items())[:1]:
                    if time.time() - started_at > MATCH_LIFETIME_S:
                        self.stop_match(name)
                if len(self.running) < MATCH_COUNT:
                    self.start_match()
        except Exception as error:
            self.error = error
            raise


def restart_node(fleet, load, node):
    started_at = time.time()
    fleet.processes[node].terminate()
    assert fleet.processes[node].wait(300) == 0, node
    exited_at = time.time()
    fleet.commands[node][0] = NEW
    if node in fleet.hosts:
        config_path = fleet.commands[node][-1]
        config_path.write_text(f'zone = "zone-of-{fleet.racks[node]}"\n{config_path.read_text()}')
    fleet.start_node(node)
    if node in fleet.hosts:
        is_ready = wait_until(lambda: load.error or fleet.is_ready(node), 300, 0.5)
        assert is_ready, fleet.request_api(node, "GET", "/readyz")
    assert not load.error, load.error
    print(
        f"{node}: exit after {exited_at - started_at:.1f} s, "
        f"ready {time.time() - exited_at:.1f} s later; {len(load.running)} matches play"
    )


def has_four_members(fleet, names):
    matches = fleet.request_api("host-1", "GET", "/v1/matches")[1]["matches"]
    return all(len(it["members"]) == 4 for it in matches if it["name"] in names)


def upgrade_fleet(fleet, load):
    assert wait_until(lambda: load.error or len(load.running) == MATCH_COUNT, 300)
    for index, node in enumerate(fleet.hosts + fleet.gateways):
        restart_node(fleet, load, node)
        if index == 2:
            for host in fleet.hosts[-3:]:
                fleet.run_command("host", "cordon", host)
        if node in fleet.hosts[-3:]:
            fleet.run_command("host", "uncordon", node)
    load.is_stopping = True
    load.join()
    assert not load.error, load.error
    assert wait_until(lambda: has_four_members(fleet, load.running), 120, 1)
    for host in fleet.hosts[:2]:
        fleet.signal_node(host, signal.SIGSTOP)
    time.sleep(4)
    for host in fleet.hosts[:2]:
        fleet.kill_node(host)
        fleet.start_node(host)
    assert wait_until(lambda: all(map(fleet.is_ready, fleet.hosts)), 120, 0.5)
    for name in list(load.running):
        load.stop_match(name)


def check_results(fleet, load):
    recording_path = fleet.directory / "recording"
    for name, (output, files) in load.results.items():
        assert load.read_results(NEW, name) == (output, files), name
        recording_path.write_bytes(files[pathlib.Path("recording")])
        replay = subprocess.run([NEW, "replay", recording_path], capture_output=True, check=False)
        assert not replay.returncode and replay.stdout == output, (name, replay.stderr)
    for player in load.pool.players:
        assert not player.violations, (player.name, player.violations)


def main(directory):
    fleet, _backend = Fleet(directory, HOST_COUNT, RACK_COUNT, gateway_count=2), Backend()
    load = Load(fleet)
    load.start()
    try:
        upgrade_fleet(fleet, load)
        check_results(fleet, load)
    except AssertionError as error:
        sys.excepthook(*sys.exc_info())
        return True, f"failed: {error}"
    gaps = [
        end - start for it in load.pool.players for start, end, is_join in it.gaps if not is_join
    ]
    for reason in {re.sub(r"match-\d+", "NAME", refusal) for refusal in load.refusals}:
        print("a start was refused:", reason)
    return max(gaps, default=0) > 3, (
        f"{len(load.results)} matches with {len(load.pool.players)} players played to their end; "
        f"{len(load.refusals)} starts refused; longest gap {max(gaps, default=0.3):.2f} s or less"
    )


run_case(main)
