"""Matches play through a rolling upgrade from an earlier release, with its command, proxy and client library.

Needs UNDERSTUDY_BINARY, and a build of that release in UNDERSTUDY_OLD_BINARY with libunderstudy_capi.so
beside it. Hosts crash during and after the upgrade, and one is finally rolled back.
"""

import json
import os
import pathlib
import signal
import subprocess
import sys
import time

NEW = os.environ.setdefault("NEW_BINARY", os.path.abspath(os.environ["UNDERSTUDY_BINARY"]))
OLD = os.environ["UNDERSTUDY_BINARY"] = os.path.abspath(os.environ["UNDERSTUDY_OLD_BINARY"])
sys.path.insert(0, str(pathlib.Path(__file__).parents[1] / "history"))
from fleet_harness import Fleet, PlayerPool, run_case, wait_until


class Upgrade:
    def __init__(self, directory):
        self.fleet, self.pool, self.players = Fleet(directory, 7), PlayerPool(), {}
        self.next_port = 21000
        host = json.loads(self.fleet.run_command("host", "list", "--json").stdout)[0]
        # Release fea19856 reads no record with more than two members.
        self.reads_quorum_records = not host["compatibility_class"].startswith("peer4-")

    def start_match(self, name, *options):
        """Starts a match with a UDP player, a TCP player and one behind a proxy."""
        self.fleet.start_match(name, *options)
        self.next_port += 1
        command = [OLD, "proxy", f"{name}=127.0.0.1:{self.next_port}"]
        environment = self.fleet.environment | {"UNDERSTUDY_LOG": "error"}
        proxy = subprocess.Popen(command, env=environment, stdout=subprocess.PIPE)
        proxy.stdout.readline()
        tokens, hashes = [*self.fleet.create_tokens(name, 2), self.next_port], {}
        self.players[name] = [
            self.pool.add_player(token, name, is_tcp=index == 1, hashes=hashes)
            for index, token in enumerate(tokens)
        ]
        self.assert_playing(f"the start of {name}")

    def assert_playing(self, event):
        players = [player for group in self.players.values() for player in group]
        checked_at = time.time()
        wait_until(lambda: all((it.updated_at or 0) > checked_at + 0.5 for it in players), 15)
        for player in players:
            state = (player.name, player.reason, player.violations, player.get_freeze_s())
            assert player.tick and not player.reason and not player.violations, (event, state)
            assert player.get_freeze_s() < 3, (event, state)
        print(f"all matches play after {event}")

    def stop_match(self, name):
        del self.players[name]
        summary = json.loads(self.fleet.run_command("match", "stop", name, "--json").stdout)
        assert summary["exit_status"] == {"exited": 7}, summary
        assert self.fleet.run_command("match", "logs", name).stdout.endswith("END\n")
        self.fleet.run_command("match", "files", name, "-o", self.fleet.directory / name)

    def replace_agent(self, host, binary):
        self.fleet.processes[host].terminate()
        self.fleet.processes[host].wait(60)
        self.fleet.commands[host][0] = binary
        self.restart_hosts([host])

    def restart_hosts(self, hosts):
        for host in hosts:
            self.fleet.start_node(host)
        is_ready = wait_until(lambda: all(map(self.fleet.is_ready, hosts)), 40, 0.2)
        assert is_ready, [self.fleet.request_api(host, "GET", "/readyz") for host in hosts]
        self.assert_playing(f"the start of {hosts}")

    def crash_hosts(self, hosts):
        for host in hosts:
            self.fleet.signal_node(host, signal.SIGSTOP)
        self.assert_playing(f"the crash of {hosts}")
        for host in hosts:
            self.fleet.kill_node(host)
        self.restart_hosts(hosts)

    def show_match(self, name, host="host-1"):
        status, body = self.fleet.request_api(host, "GET", f"/v1/matches/{name}")
        assert status == 200, (host, body)
        return body

    def wait_for_members(self, name, member_count):
        wait_until(lambda: len(self.show_match(name)["members"]) == member_count, 30)
        members = self.show_match(name)["members"]
        assert len(members) == member_count, members
        return members

    def assert_equal_listings(self):
        def list_rows(host):
            matches = self.fleet.request_api(host, "GET", "/v1/matches")[1]["matches"]
            return json.dumps([[it[key] for key in keys] for it in matches])

        keys = ["name", "state", "epoch", "primary", "backup"]
        is_equal = wait_until(lambda: len(set(map(list_rows, self.fleet.hosts))) == 1, 10)
        assert is_equal, set(map(list_rows, self.fleet.hosts))


def run_mixed_fleet(upgrade):
    fleet = upgrade.fleet
    upgrade.start_match("old-1", "--primary-host", "host-1")
    upgrade.start_match("old-2")
    for host in fleet.hosts[:4]:
        upgrade.replace_agent(host, NEW)
    upgrade.start_match("new", "--primary-host", "host-2")
    for name in ("new", "old-1"):
        upgrade.crash_hosts([upgrade.show_match(name)["primary"]])
        upgrade.assert_equal_listings()
    if upgrade.reads_quorum_records:
        upgrade.wait_for_members("new", 4)
    else:
        details = upgrade.show_match("new")
        assert len(details["members"]) == 2, details
        assert details["shortage_cause"] == "previous_release", details
    for path, body in [("tokens", {}), ("signal", {"signal": 10})]:
        response = fleet.request_api("host-7", "POST", f"/v1/matches/new/{path}", body)
        assert response[0] in (200, 204), response
    upgrade.start_match("brief", "--primary-host", "host-3")
    response = fleet.request_api("host-7", "POST", "/v1/matches/brief/stop", {}, timeout_s=30)
    assert response[1]["exit_status"] == {"exited": 7}, response
    for name in ("brief", "old-1", "old-2"):
        upgrade.stop_match(name)


def run_rollback(upgrade):
    """An old agent sees the first two members restarted, and must not take that for a loss."""
    fleet = upgrade.fleet
    members = upgrade.wait_for_members("new", 4)
    old_host = next(host for host in reversed(fleet.hosts) if host not in members)
    upgrade.replace_agent(old_host, OLD)
    for host in members:
        fleet.signal_node(host, signal.SIGSTOP)
    for host in members[:2]:
        fleet.kill_node(host)
        fleet.start_node(host)
    assert wait_until(lambda: all(map(fleet.is_ready, members[:2])), 40, 0.2)
    listed = fleet.request_api(old_host, "GET", "/v1/matches")[1]["matches"]
    end_times = [it["ended_at"] for it in listed if it["name"] == "new"]
    assert end_times == [None] * upgrade.reads_quorum_records, listed
    start = {"name": "new", "program": fleet.game_path, "udp_ports": [1], "primary_host": old_host}
    requests = [("DELETE", "/new", None), ("POST", "", start)]
    if not upgrade.reads_quorum_records:
        requests += [("GET", "/new", None), ("POST", "/new/stop", {})]
    for method, path, body in requests:
        response = fleet.request_api(old_host, method, f"/v1/matches{path}", body)
        if upgrade.reads_quorum_records:
            assert response[0] == 409, response
        else:
            assert response[0] >= 400 and "format version 3" in response[1]["message"], response
    for host in members[2:]:
        fleet.signal_node(host, signal.SIGCONT)
    # The pause of all members is no failover.
    assert wait_until(lambda: all(it.get_silence_s() < 0.1 for it in upgrade.players["new"]), 15)
    for player in upgrade.players["new"]:
        player.gaps.clear()
    upgrade.assert_playing("the requests to an old agent")
    upgrade.replace_agent(old_host, NEW)


def main(directory):
    upgrade = Upgrade(directory)
    try:
        run_mixed_fleet(upgrade)
        for host in upgrade.fleet.hosts[4:]:
            upgrade.replace_agent(host, NEW)
        # The last set leaves the fourth member, which no route names, as a claimant.
        for indexes in ([0], [1], [0, 1], [0, 2]):
            members = upgrade.wait_for_members("new", 4)
            upgrade.crash_hosts([members[index] for index in indexes])
        upgrade.fleet.run_command("match", "migrate", "new")
        run_rollback(upgrade)
        upgrade.stop_match("new")
    except AssertionError as error:
        sys.excepthook(*sys.exc_info())
        return True, f"failed: {error}"
    return False, "all matches have played through the upgrade"


run_case(main)
