"""A corrupt primary overwrites its intact backup and spare: outvoted_primary_wins.py [--spare-pause | --long-step] [--control].

Promise: docs/compatibility.md, "Drift": "The backup takes over if a replaying spare agrees with it" (B5, the fix of K10).
Trigger: one page of the primary is zeroed, and during the vote etcd pauses for 6 s, or the host of the spare pauses for 3 s
(--spare-pause), or the first differing step computes for about 2 s (--long-step). --control only zeroes the page.
Cause: replica/drift_vote.rs turns each timeout into the final verdict BackupDrifted.
"""

from fleet_harness import *

IS_CONTROL, IS_LONG_STEP = "--control" in sys.argv, "--long-step" in sys.argv


def zero_page(fleet, host, offset_bytes):
    [replica] = fleet.request_api(host, "GET", f"/v1/hosts/{host}/replicas")[1]
    mappings = re.findall(
        r"^(\w+)-\w+ rw.*\n(?:.*\n)*?Rss: +(\d+)",
        pathlib.Path(f"/proc/{replica['process_id']}/smaps").read_text(),
        re.M,
    )
    with open(f"/proc/{replica['process_id']}/mem", "r+b", buffering=0) as memory:
        memory.seek(int(max(mappings, key=lambda mapping: int(mapping[1]))[0], 16) + offset_bytes)
        memory.write(bytes(4096))


def main(directory):
    fleet, pool = Fleet(directory, 4), PlayerPool()
    memory_mib = 64 if IS_LONG_STEP else 3
    fleet.start_match(
        "duel",
        "--env",
        f"SAVE_ITERATIONS={10**9 * (IS_LONG_STEP and not IS_CONTROL)}",
        memory_mib=memory_mib,
        dirty_page_count=0,
    )
    player = pool.add_player(fleet.create_tokens("duel")[0])
    assert wait_until(lambda: player.tick > 60, 15), "the player received no update"
    match = fleet.get_match("duel")
    assert match["spare"], "the match has no spare"
    paused_nodes = (
        []
        if IS_CONTROL or IS_LONG_STEP
        else [match["spare"]]
        if "--spare-pause" in sys.argv
        else fleet.etcd_members
    )
    for node in paused_nodes:
        fleet.signal_node(node, signal.SIGSTOP)
    zero_page(fleet, match["primary"], (memory_mib - 1) << 20)
    time.sleep(6 if paused_nodes == fleet.etcd_members else 3)
    for node in paused_nodes:
        fleet.signal_node(node, signal.SIGCONT)
    time.sleep(0 if IS_LONG_STEP else 5)
    fleet.run_command("match", "signal", "duel", 10)
    time.sleep(6)
    fleet.run_command("match", "stop", "duel")
    console = fleet.run_command("match", "logs", "duel").stdout
    print("\n".join(line[:220] for line in fleet.find_log_lines("reconfiguring|drift")))
    [result] = re.findall(r"SAVE 1 (\w+)", console)
    return (
        result == "corrupt",
        f"page zeroed on {match['primary']} only, freeze {player.get_freeze_s():.1f} s, the released output reports {result} memory",
    )


run_case(main)
