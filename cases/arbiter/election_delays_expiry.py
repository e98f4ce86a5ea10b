#!/usr/bin/env python3
"""Promise (CLI12, OPS5): a match is `lost` when neither member has run for 10 s, and `host remove` accepts a host that has been down that long.

Trigger: the hosts of both members die, and etcd changes its leader every 6 s. With --control there is no election.
Cause: a new etcd leader gives every lease its full time to live again, and create_entry in api/host_table.rs treats a failed host as
only silent while its liveness record exists.
"""

import signal
import time

from harness import IS_CONTROL, run_case


def check_promise(fleet):
    etcd = fleet.start_etcd()
    fleet.start_hosts(4, etcd)
    fleet.start_match("duel", "--primary-host", "host-1", "--backup-host", "host-2")
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for host in ("host-1", "host-2"):
            fleet.signal_host(host, signal_number)
    for _ in range(6):
        time.sleep(5)
        leader_index = etcd.find_leader()
        if not IS_CONTROL:
            etcd.signal_member(leader_index, signal.SIGSTOP)
        time.sleep(1)
        etcd.signal_member(leader_index, signal.SIGCONT)
    state = fleet.get_match("duel", host="host-3")["state"]
    removal = fleet.run_command("host", "remove", "host-1", host="host-3", check=False)
    return state == "lost" and removal.returncode == 0, (
        f"36 s after both hosts died, the match is {state} (expected lost), and host remove exited with {removal.returncode} {removal.stderr.strip()}"
    )


run_case(check_promise)
