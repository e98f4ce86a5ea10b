"""Measures two restores of four etcd shards that hold the records of many real matches.

The first snapshot lacks only the latest 200 running matches, and the second lacks all of them and half of the ended ones.
It exits with 1 if a match is missing or has come back, or if a target of 10 s, 60 s or twice the memory is missed.
"""

import argparse
import collections
import json
import random
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness import *

SHARD_INDEXES = range(4)
THREAD_COUNT = 96

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--host-count", type=int, default=100)
parser.add_argument("--running-count", type=int, default=10_000)
parser.add_argument("--ended-count", type=int, default=169_000)
parser.add_argument("--copy-count", type=int, default=2)
parser.add_argument("--max-setup-seconds", type=int, default=480, help="for the ended matches")
options = parser.parse_args()


class PinnedFleet(Fleet):
    """Each thread keeps one connection."""

    def send_request(self, method, path, body=None, host=None, timeout_s=60):
        host = host or vars(self.thread_state).setdefault("host", random.choice(self.hosts))
        return super().send_request(method, path, body, host, timeout_s)


def start_matches(fleet, prefix, count, lifetime_ms, timeout_s):
    """Returns the names of the matches that have started within `timeout_s`."""
    names, deadline = [], time.monotonic() + timeout_s

    def start_match(index):
        if time.monotonic() < deadline:
            name = f"{prefix}-{index}"
            fleet.start_match(name, lifetime_ms, copy_count=options.copy_count)
            names.append(name)

    map_concurrently(start_match, range(count), THREAD_COUNT)
    return names


def list_states(fleet):
    result = fleet.run_command("match", "list", "--json", check=False)
    matches = json.loads(result.stdout) if result.returncode == 0 else []
    return {match["name"]: match["state"] for match in matches}


def save_snapshots(fleet, label):
    for index in SHARD_INDEXES:
        fleet.run_etcdctl(index, "snapshot", "save", fleet.directory / f"{label}-{index}.db")


def read_memory_mib(fleet, field):
    paths = (Path(f"/proc/{fleet.get_pid(get_etcd_name(index))}/status") for index in SHARD_INDEXES)
    return [int(re.search(rf"{field}:\s+(\d+)", path.read_text())[1]) >> 10 for path in paths]


def require_running_shards(fleet):
    for name in map(get_etcd_name, SHARD_INDEXES):
        if (exit_code := fleet.processes[name].poll()) is not None:
            log = (fleet.directory / f"{name}.log").read_text(errors="replace")
            raise RuntimeError(f"{name} exited with {exit_code}: {log[-400:]}")


def read_available_gib():
    return int(re.search(r"MemAvailable:\s+(\d+)", Path("/proc/meminfo").read_text())[1]) >> 20


def measure_restore(fleet, label, running_names, expected_states, usual_memory):
    """Prints the figures, in seconds after the last shard has answered. Returns whether all targets are met."""

    def read_epoch(name):
        require_running_shards(fleet)
        status, body = fleet.send_request("GET", f"/v1/matches/{name}")
        return json.loads(body)["epoch"] if status == 200 and b'"protected"' in body else 0

    def restore_shard(index):
        fleet.kill_process(get_etcd_name(index))
        shutil.rmtree(fleet.directory / get_etcd_name(index))
        path = fleet.directory / f"{label}-{index}.db"
        fleet.run_etcdctl(index, "snapshot", "restore", path, *fleet.list_member_options(index))

    sample = random.sample(running_names, min(200, len(running_names)))
    generations = {name: read_epoch(name) >> 28 for name in sample}
    stopped_at = time.monotonic()
    map_concurrently(restore_shard, SHARD_INDEXES)
    map_concurrently(fleet.start_etcd, SHARD_INDEXES)
    started_at = time.monotonic()

    def wait_for_record(name):
        wait_until(
            lambda: read_epoch(name) >> 28 > generations[name], started_at + 90 - time.monotonic()
        )
        return time.monotonic() - started_at

    record_seconds = max(map_concurrently(wait_for_record, sample, 32))

    def can_list_matches():
        require_running_shards(fleet)
        return fleet.send_request("GET", "/v1/matches?limit=1")[0] == 200

    wait_until(can_list_matches, started_at + 120 - time.monotonic())
    listing_seconds = time.monotonic() - started_at
    states = list_states(fleet)
    names = states.keys() | expected_states.keys()
    changes = ((expected_states.get(name), states.get(name)) for name in names)
    differences = collections.Counter(change for change in changes if change[0] != change[1])
    memory = read_memory_mib(fleet, "VmHWM")
    print(
        f"{label} snapshot: etcd away for {started_at - stopped_at:.1f} s, running records after {record_seconds:.1f} s,",
        f"first listing after {listing_seconds:.1f} s, differences {dict(differences)},",
        f"peak MiB {memory}, {read_available_gib()} GiB available",
    )
    is_memory_low = all(peak <= 2 * usual for peak, usual in zip(memory, usual_memory))
    return record_seconds <= 10 and listing_seconds <= 60 and is_memory_low and not differences


def main(directory):
    subprocess.run(["mount", "-o", "remount,size=48g,nr_inodes=0", directory], check=True)
    fleet = PinnedFleet(directory, options.host_count)
    fleet.start_fleet(min(20, options.host_count), "--failure-timeout", "700ms")
    for index in SHARD_INDEXES[1:]:
        fleet.add_shard(index)
    time.sleep(8)
    started_at = time.monotonic()
    half = (options.ended_count // 2, 300, options.max_setup_seconds / 2)
    ended_names = start_matches(fleet, "early", *half)
    save_snapshots(fleet, "old")
    ended_names += start_matches(fleet, "late", *half)
    start_matches(fleet, "running", options.running_count - 200, 0, 60)
    save_snapshots(fleet, "recent")
    start_matches(fleet, "latest", 200, 0, 60)
    fleet.remove_matches(ended_names[:200])
    time.sleep(10)
    states, usual_memory = list_states(fleet), read_memory_mib(fleet, "VmRSS")
    counts = dict(collections.Counter(states.values()))
    print(f"{counts} after {time.monotonic() - started_at:.0f} s, usual MiB {usual_memory}")
    print(f"{read_available_gib()} GiB of memory are available")
    running_names = [name for name, state in states.items() if state == "protected"]
    labels = ("recent", "old")
    results = [
        measure_restore(fleet, label, running_names, states, usual_memory) for label in labels
    ]
    return not all(results), f"targets met: {results}"


run_case(main)
