"""TT3. Promise: a player that receives nothing cannot cause one takeover after another (session/reachability.rs).

Trigger: all UDP packets to the only player are dropped. --control drops none.
"""

from fleet_harness import *


def main(directory):
    fleet, pool = Fleet(directory, 3, etcd_count=1), PlayerPool()
    fleet.start_match("duel")
    player = pool.add_player(fleet.create_tokens("duel")[0])
    assert wait_until(lambda: player.tick > 100, 15), "the player received no update"
    if "--control" not in sys.argv:
        subprocess.run(
            f"nft add rule ip faults prerouting ip daddr {ROUTER_IP} meta l4proto udp drop",
            shell=True,
            check=True,
        )
    time.sleep(18)
    takeover_count = len(fleet.find_log_lines("reconfiguring.*unreachable_for_players"))
    return takeover_count > 4, f"{takeover_count} takeovers in 18 s (expected at most 4)"


run_case(main)
