"""Reproduces the open bugs of pools: known_bugs.py BO5|BO12 [--control]."""

import base64
import json
import pathlib
import sys
import time
import urllib.request

sys.path.insert(0, str(pathlib.Path(__file__).parents[1] / "history"))
from fleet_harness import IS_CONTROL, Fleet, run_case, wait_until


def start_fleet(directory, shard_count):
    return Fleet(
        directory,
        4,
        etcd_count=1,
        shard_count=shard_count,
        options=["--failure-timeout", "1s"],
        system_paths=[],
    )


def fetch_json(fleet, path):
    status, body = fleet.request_api("host-1", "GET", path, timeout_s=20)
    assert status == 200, f"GET {path} returned {status}: {body}"
    return body


def list_game_arguments(fleet, exit_tick=0):
    return ["--udp", 7777, "--", fleet.game_path, 1, 1, 2, 100, exit_tick, "-", 0]


def fill_pool(fleet, warm_count):
    fleet.run_command("pool", "create", "duel", "--warm", warm_count, *list_game_arguments(fleet))
    assert wait_until(
        lambda: fetch_json(fleet, "/v1/pools/duel")["ready_count"] >= warm_count, 40, 0.2
    ), f"the pool had fewer than {warm_count} ready matches after 40 s"


def count_match_records(fleet, etcd_member):
    key_range = {"key": b"understudy/matches/", "range_end": b"understudy/matches0"}
    body = json.dumps({name: base64.b64encode(key).decode() for name, key in key_range.items()})
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(
        f"http://{fleet.ips[etcd_member]}:2379/v3/kv/range", body.encode(), 10
    ) as response:
        return int(json.load(response).get("count", 0))


def run_bo5(directory):
    """An allocation needs only shard 0 and the shard of its match. Trigger: shard 1 is killed. --control leaves it running."""
    fleet = start_fleet(directory, shard_count=1)
    fill_pool(fleet, 12)
    record_count = count_match_records(fleet, "shard-1")
    assert 0 < record_count < 12, f"shard 1 has {record_count} of 12 matches"
    if not IS_CONTROL:
        fleet.kill_node("shard-1")
    time.sleep(15)
    failure_count = 0
    for index in range(16):
        started_at = time.monotonic()
        status, _ = fleet.request_api(
            fleet.hosts[index % 4],
            "POST",
            "/v1/pools/duel/allocations",
            {},
            {"Idempotency-Key": f"key-{index}"},
        )
        duration_s = time.monotonic() - started_at
        print(f"allocation {index}: status {status} after {duration_s:.2f} s")
        failure_count += status != 200 or duration_s > 1.5
        time.sleep(0.7)
    return failure_count > 0, f"{failure_count} of 16 allocations failed or took over 1.5 s"


def run_bo12(directory):
    """A rollout to a broken build keeps the working matches. Trigger: the build exits 3 s after it listens.
    With --control it never listens."""
    fleet = start_fleet(directory, shard_count=0)
    fill_pool(fleet, 8)
    environment = ["--env", "LISTEN_TICK=1000"] if IS_CONTROL else []
    fleet.run_command(
        "pool", "update", "duel", *environment, *list_game_arguments(fleet, exit_tick=90)
    )
    time.sleep(15)
    working_count = fetch_json(fleet, "/v1/pools/duel")["outdated_count"]
    return working_count < 6, f"{working_count} of 8 working matches remain"


run_case(globals()[f"run_{sys.argv[1].lower()}"])
