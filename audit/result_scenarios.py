"""Fault schedules for the results of a match: its output while it runs, and the record of its end."""

import base64
import json
import re
import signal
import time

from harness import Harness
from listing import call_etcd, encode_text
from local_cluster import Cluster, send_signal, wait_until
from scenarios import register_scenario
from spare_scenarios import MATCH

# Exceeds the delay before the primary removes a silent follower.
REMOVAL_DELAY_SECONDS = 7
# The documented 10 s in which listings fail after a data loss, and the time of the restoration.
RESTORATION_TIMEOUT_SECONDS = 20


def write_admin_config(cluster: Cluster, host: str) -> str:
    """Returns the path of an admin.toml whose only endpoint is `host`."""
    ip, port = cluster.get_address(host, "api")
    text = (cluster.state_directory / "admin.toml").read_text()
    endpoints = f"endpoints = {json.dumps([f'{ip}:{port}'])}"
    path = cluster.directory / f"admin-{host}.toml"
    path.write_text(re.sub(r"endpoints = \[[^]]*\]", endpoints, text))
    return str(path)


@register_scenario
def read_logs_from_removed_member(harness: Harness) -> None:
    """Only a former member answers, and all of its shorter copy of the output is saved."""
    cluster = harness.start_fleet(4, match_count=1, has_etcd=True)
    for _ in range(2):
        harness.wait_for_protection()
        *members, former_member = harness.protected_members[MATCH]
        cluster.partition_hosts(former_member)
        time.sleep(0.5)
        cluster.run_command("match", "logs", MATCH)
        cluster.stop_hosts(former_member)
        cluster.heal_network()
        time.sleep(REMOVAL_DELAY_SECONDS)
        earlier_output = cluster.run_command("match", "logs", MATCH)
        with harness.exempt_matches([MATCH]):
            cluster.stop_hosts(*members)
            cluster.resume_hosts(former_member)
            time.sleep(1)
            config_path = write_admin_config(cluster, former_member)
            result = cluster.try_command("match", "logs", MATCH, "--config", config_path)
            cluster.resume_hosts(*members)
        harness.record.outcomes[MATCH].log_prefixes += [earlier_output, result.stdout]
        is_whole = len(result.stdout) >= len(earlier_output)
        detail = f"`match logs` succeeded with {len(result.stdout)} of {len(earlier_output)} bytes"
        harness.expect_true("logs.shorter", is_whole or result.returncode == 1, detail)


def wait_for_stored_exit(cluster: Cluster, name: str) -> None:
    """Polls etcd itself, since the hosts save the record sooner than a command returns."""
    key_prefix = cluster.read_settings(cluster.hosts[0])["arbiter"]["key_prefix"]
    request = {"key": encode_text(f"{key_prefix}matches/{name}")}

    def has_exit() -> bool:
        (entry,) = call_etcd("range", request)["kvs"]
        return b"exited" in base64.b64decode(entry["value"]).lower()

    if not wait_until(has_exit, 10, 0.0005):
        raise RuntimeError(f"etcd has no exit of {name} after 10 s")


def wait_for_state(cluster: Cluster, name: str, *states: str) -> None:
    def has_state() -> bool:
        result = cluster.try_command("match", "show", name, "--json")
        return result.returncode == 0 and json.loads(result.stdout)["state"] in states

    if not wait_until(has_state, RESTORATION_TIMEOUT_SECONDS, 0.5):
        raise RuntimeError(f"{name} has none of {states} after {RESTORATION_TIMEOUT_SECONDS} s")


@register_scenario
def lose_etcd_data_and_primary_after_exit(harness: Harness) -> None:
    """etcd loses its data as soon as it has stored the exit, and the host of the primary dies."""
    cluster = harness.start_fleet(4, match_count=1, has_etcd=True)
    primary, follower = harness.protected_members[MATCH][:2]
    harness.record.outcomes[MATCH].has_exited_early = True
    harness.players[0].is_exit_requested = True
    wait_for_stored_exit(cluster, MATCH)
    for pid in cluster.etcd_pids:
        send_signal(pid, signal.SIGKILL)
    time.sleep(0.05)
    cluster.kill_hosts(primary)
    cluster.restart_etcd_without_data()
    wait_for_state(cluster, MATCH, "ended", "unverified")
    if not wait_until(lambda: cluster.try_command("match", "list").returncode == 0, 15, 0.5):
        raise RuntimeError("`match list` fails 15 s after the data loss")
    # If etcd has died before its answer to the primary, no follower knows of the end.
    if cluster.list_matches()[MATCH]["state"] == "unverified":
        config_path = cluster.get_host_directory(follower) / "agent.toml"
        cluster.run_command("cluster", "accept-records", "--agent-config", str(config_path))
    wait_for_state(cluster, MATCH, "ended")
    cluster.restart_hosts(primary, disk="empty")
