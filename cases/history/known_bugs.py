"""Reproduces known bugs on the real system: known_bugs.py K3|K4|K5|K10|K13|K16|K20 [--control].

The docstring of each function gives the promise, the trigger and the cause.
"""

from fleet_harness import *


def start_players(fleet, pool, name, count):
    players = [pool.add_player(token) for token in fleet.create_tokens(name, count)]
    assert wait_until(lambda: all(player.tick for player in players), 15), (
        "a player received no update"
    )
    return players


def measure_slow_failover(directory, spare_mode, should_kill_spare):
    fleet, pool = Fleet(directory, 4), PlayerPool()
    fleet.start_match("duel", "--spare", spare_mode, memory_mib=64, dirty_page_count=1000)
    [player] = start_players(fleet, pool, "duel", 1)
    match = fleet.get_match("duel")
    for host in fleet.hosts:
        subprocess.run(
            [
                "tc",
                "-n",
                host,
                "qdisc",
                "add",
                "dev",
                "eth0",
                "root",
                "tbf",
                "rate",
                "100mbit",
                "burst",
                "64k",
                "latency",
                "10ms",
            ],
            check=True,
        )
    time.sleep(2)
    for host in [match["spare"]] * should_kill_spare + [match["primary"]]:
        fleet.kill_node(host)
        time.sleep(0.5)
    wait_until(lambda: player.get_silence_s() < 0.1, 30)
    return player.get_freeze_s() > 3, f"longest freeze {player.get_freeze_s():.1f} s"


def run_k3(directory):
    """B19: a match resumes within 3 s. Trigger: 64 MiB, links of 100 Mbit/s, and the spare dies 0.5 s before the primary.
    Cause: the copy for the second spare is incomplete, so a whole snapshot is sent while the output is held."""
    return measure_slow_failover(directory, "replay", not IS_CONTROL)


def run_k4(directory):
    """B19: a match resumes within 3 s. Trigger: `--spare pages`, 64 MiB that change quickly, and links of 100 Mbit/s.
    Cause: the changed pages are sent while the output is held."""
    return measure_slow_failover(directory, "replay" if IS_CONTROL else "pages", False)


def run_k10(directory):
    """CORE26, B5: a replica whose memory differs does not take over. Trigger: one word of the spare is changed, and two migrations follow.
    Cause: a spare is confirmed by its output digest only, and memory is compared at 4 MiB/s."""
    fleet, pool = Fleet(directory, 3), PlayerPool()
    spare = json.loads(fleet.start_match("duel", memory_mib=128, dirty_page_count=0).stdout)[
        "spare"
    ]
    start_players(fleet, pool, "duel", 1)
    [replica] = fleet.request_api(spare, "GET", f"/v1/hosts/{spare}/replicas")[1]
    mappings = re.findall(
        r"^(\w+)-(\w+) rw.*\n(?:.*\n)*?Rss: +(\d+)",
        pathlib.Path(f"/proc/{replica['process_id']}/smaps").read_text(),
        re.M,
    )
    start, _, _ = max(mappings, key=lambda mapping: int(mapping[2]))
    with open(f"/proc/{replica['process_id']}/mem", "r+b", buffering=0) as memory:
        # The game sums the first word of each 4 KiB block, whose offset in its page is unknown here.
        memory.seek(int(start, 16) + (120 << 20))
        memory.write(bytes(0 if IS_CONTROL else 4096))
    for _ in range(2):
        fleet.run_command("match", "migrate", "duel")
    primary = fleet.get_match("duel")["primary"]
    fleet.run_command("match", "stop", "duel")
    last_line = fleet.run_command("match", "logs", "duel").stdout.splitlines()[-1]
    return (
        last_line != "END",
        f"former spare {spare}, last primary {primary}, last output line {last_line!r}",
    )


def run_k5(directory):
    """CORE13: protected matches play on without the arbiter. Trigger: a pause of 0.3 s in the first 500 ms of an etcd outage.
    Cause: `try_seal_epoch` trusts an answer that is 500 ms old, and a seal is never withdrawn."""
    fleet, pool = Fleet(directory, 3), PlayerPool()
    primary = json.loads(fleet.start_match("duel").stdout)["primary"]
    [player] = start_players(fleet, pool, "duel", 1)
    for member in fleet.etcd_members:
        fleet.signal_node(member, signal.SIGSTOP)
    time.sleep(1.5 if IS_CONTROL else 0)
    fleet.pause_node(primary, 0.3)
    time.sleep(8)
    return (
        player.get_freeze_s() > 3,
        f"longest freeze {player.get_freeze_s():.1f} s in an etcd outage of 8 s",
    )


def run_k13(directory):
    """CLI12, CLI23: a match that is listed as `lost` and removed serves no player. Trigger: both members pause for 12 s and return
    while they cannot reach etcd. Cause: `derive_state` infers the loss from expired liveness records, and `remove_match` trusts it."""
    fleet, pool = Fleet(directory, 3), PlayerPool()
    match = json.loads(fleet.start_match("duel").stdout)
    members = [match["primary"], match["backup"]]
    [player] = start_players(fleet, pool, "duel", 1)
    for host in members:
        fleet.signal_node(host, signal.SIGSTOP)
    time.sleep(2 if IS_CONTROL else 14)
    state = fleet.get_match("duel")["state"]
    is_removed = not fleet.run_command("match", "remove", "duel", check=False).returncode
    for host in members:
        fleet.signal_node(host, signal.SIGCONT)
    tick = player.tick
    time.sleep(4)
    return (
        is_removed,
        f"state {state} while the members were only paused, removed {is_removed}, player {player.reason_text or 'connected'}, {player.tick - tick} further ticks",
    )


def run_k16(directory):
    """CLI14: an end is recorded within 3 s. Trigger: a silent player, and a pause of 0.2 s of a member every 2 s.
    Cause: each epoch restarts FINAL_DELIVERY_TIMEOUT, in replica/lifecycle.rs."""
    fleet, pool = Fleet(directory, 4), PlayerPool()
    fleet.start_match("duel", exit_tick=150)
    player, _silent_player = start_players(fleet, pool, "duel", 2)
    pool.active_players = [player]
    assert wait_until(lambda: player.has_final_update, 15)
    while (
        not (match := fleet.get_match("duel"))["ended_at"] and time.time() - player.updated_at < 25
    ):
        if not IS_CONTROL and match["backup"]:
            fleet.pause_node(match["backup"], 0.25)
        time.sleep(1.5)
    delay_s = time.time() - player.updated_at
    return delay_s > 10, f"state {match['state']} {delay_s:.1f} s after the exit"


def run_k20(directory):
    """B19: a match resumes within 3 s. Trigger: the only player cannot reach the live primary.
    Cause: SINGLE_PLAYER_REPORTING_DURATION in session/reachability.rs."""
    fleet, pool = Fleet(directory, 3), PlayerPool()
    primary = json.loads(fleet.start_match("duel").stdout)["primary"]
    [player] = start_players(fleet, pool, "duel", 1)
    time.sleep(2)
    fleet.change_links(fleet.list_links(primary, None if IS_CONTROL else ["players"]), 1)
    time.sleep(12)
    return player.get_freeze_s() > 3, f"longest freeze {player.get_freeze_s():.1f} s"


run_case(globals()[f"run_{sys.argv[1].lower()}"])
