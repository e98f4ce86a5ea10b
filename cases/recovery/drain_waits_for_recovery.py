"""BA4: while a recovery waits for two hosts that were drained and stopped, `host drain` fails and no agent exits on SIGTERM.

Two of six agents exit before a backup of etcd, which is then restored. With --control only one exits.
"""

import pathlib
import shutil
import signal
import sys
import time

sys.path.insert(0, str(pathlib.Path(__file__).parents[1] / "history"))
from fleet_harness import IS_CONTROL, Fleet, run_case, wait_until


def drain_after_restore(directory):
    fleet = Fleet(
        directory, 6, etcd_count=1, options=["--failure-timeout", "500ms"], system_paths=[]
    )
    for host in fleet.hosts[5 if IS_CONTROL else 4 :]:
        fleet.processes[host].terminate()
        fleet.processes[host].wait(30)
    fleet.start_match("duel", "--primary-host", "host-1", "--copies", 2)
    data_directory, backup_directory = directory / "etcd/etcd-1", directory / "etcd/backup"
    fleet.signal_node("etcd-1", signal.SIGSTOP)
    shutil.copytree(data_directory, backup_directory)
    fleet.signal_node("etcd-1", signal.SIGCONT)
    time.sleep(3)
    fleet.kill_node("etcd-1")
    shutil.rmtree(data_directory)
    backup_directory.rename(data_directory)
    fleet.start_node("etcd-1")
    time.sleep(15)
    exit_code = fleet.run_command("host", "drain", "host-1", check=False, timeout_s=20).returncode
    fleet.processes["host-1"].terminate()
    has_exited = wait_until(lambda: fleet.processes["host-1"].poll() is not None, 30)
    return (
        bool(exit_code) or not has_exited,
        f"host drain exits with {exit_code}; the agent has exited after SIGTERM: {has_exited}",
    )


run_case(drain_after_restore)
