"""BL4: `match stop` of a lost match exits with 0 although its output is only in the memory of its agents.

Both disks are full, and both match processes are killed. With --control no process is killed.
"""

import os
import pathlib
import signal
import subprocess
import sys
import time

sys.path.insert(0, str(pathlib.Path(__file__).parents[1] / "history"))
from fleet_harness import IS_CONTROL, Fleet, PlayerPool, run_case, wait_until


def stop_on_full_disks(directory):
    fleet = Fleet(directory, 2, etcd_count=1, system_paths=[])
    state_directories = [fleet.get_state_directory(host) for host in fleet.hosts]
    for host, path in zip(fleet.hosts, state_directories):
        fleet.kill_node(host)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "tmpfs", path], check=True
        )
        fleet.start_node(host)
    assert wait_until(lambda: all(map(fleet.is_ready, fleet.hosts)), 40, 0.2), "no agent is ready"
    fleet.start_match("duel", "--record")
    PlayerPool().add_player(fleet.create_tokens("duel")[0])
    replicas = [
        fleet.request_api(it, "GET", f"/v1/hosts/{it}/replicas")[1][0] for it in fleet.hosts
    ]
    for path in state_directories:
        subprocess.run(["cp", "/dev/zero", path / "filler"], capture_output=True)
    time.sleep(5)
    if not IS_CONTROL:
        for replica in replicas:
            os.kill(replica["process_id"], signal.SIGKILL)
        time.sleep(2)
    stop = fleet.run_command("match", "stop", "duel", check=False)
    download = fleet.run_command("match", "recording", "duel", "--output", "/dev/null", check=False)
    assert download.returncode, "the full disks have saved the recording"
    return not stop.returncode, f"match stop exits with {stop.returncode}: {stop.stdout.strip()}"


run_case(stop_on_full_disks)
