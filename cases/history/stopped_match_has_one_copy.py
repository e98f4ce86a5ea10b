"""TT2. Promise: CLI24, output and files stay available on both last members; CLI21.

Trigger: a partition between the two hosts freezes a match, the operator stops it, and then one host crashes.
Each host is crashed in turn. --control: the partition ends before the crash.
"""

from fleet_harness import *


def main(directory):
    fleet = Fleet(directory, 2, etcd_count=1)
    fleet.start_match("duel")
    time.sleep(2)
    links = fleet.list_links("host-1", ["host-2"])
    fleet.change_links(links, 1)
    fleet.run_command("match", "stop", "duel", "--timeout", "5s")
    print(fleet.get_match("duel")["exit_status"])
    if "--control" in sys.argv:
        fleet.change_links(links, -1)
        time.sleep(8)
    time.sleep(4)
    failure_count = 0
    for host in fleet.hosts:
        fleet.kill_node(host)
        for arguments in (
            ("files", "duel", "--output-dir", directory / f"output-{host}"),
            ("logs", "duel"),
        ):
            result = fleet.run_command("match", *arguments, check=False, timeout_s=15)
            print(
                f"without {host}: match {arguments[0]} exited with {result.returncode} {result.stderr.strip()}"
            )
            failure_count += result.returncode != 0
        fleet.start_node(host)
        wait_until(lambda: fleet.is_ready(host), 5)
    return failure_count > 0, f"{failure_count} of 4 downloads failed with one member's host down"


run_case(main)
