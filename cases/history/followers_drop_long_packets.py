"""A match of 1 MiB freezes for over 3 s if the links of its backup and both spares drop long packets.

Promise: docs/guarantees.md, P5. Two healthy hosts have room for the repair.
--control: those links drop all packets.
"""

from fleet_harness import *


def main(directory):
    fleet, pool = Fleet(directory, 6), PlayerPool()
    fleet.start_match("duel", "--primary-host", "host-1", memory_mib=1)

    def list_followers():
        return [
            host
            for host in fleet.hosts[1:]
            if fleet.request_api(host, "GET", f"/v1/hosts/{host}/replicas")[1]
        ]

    assert wait_until(lambda: len(list_followers()) == 3, 60), "the match lacks a spare"
    time.sleep(2)
    player = pool.add_player(fleet.create_tokens("duel")[0], input_rate=0.3, input_bytes=1500)
    time.sleep(1)
    player.gaps.clear()
    max_bytes = 0 if "--control" in sys.argv else 1200
    followers = list_followers()
    for field in "daddr", "saddr":
        for host in followers:
            rule = f"ip {field} {fleet.ips[host]} meta length > {max_bytes} drop"
            subprocess.run(["nft", f"add rule ip faults prerouting {rule}"], check=True)
    time.sleep(8)
    wait_until(lambda: player.get_silence_s() < 0.2, 25)
    freeze_s = player.get_freeze_s()
    return freeze_s > 3, f"longest freeze {freeze_s:.1f} s"


run_case(main)
