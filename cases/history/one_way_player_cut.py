"""If the packets of all players stop reaching the primary while its own still arrive, no takeover happens and all players are disconnected.

Promise: B1 and B4, matches keep running through machine failures; docs/architecture.md, a member is replaced when most players cannot use the
primary (CLIENT9), which takes about 2 s in the other direction. CORE5 (P3) disconnects only a slow player.
Trigger: default settings, four players. Packets from the players to the host of the primary are dropped. --control drops both directions.
Cause: a client reports only the time since the latest data packet (`reset_silence`, connection/discovery.rs), and the retransmissions and pings of
the primary keep that short. Nothing reports unacknowledged inputs, and the primary takes the silence of all players for idleness (session/link.rs).
"""

from fleet_harness import *


def main(directory):
    fleet, pool = Fleet(directory, 3), PlayerPool()
    primary = json.loads(fleet.start_match("duel", update_bytes=200).stdout)["primary"]
    players = [pool.add_player(token) for token in fleet.create_tokens("duel", 4)]
    assert wait_until(lambda: all(player.tick > 90 for player in players), 15), (
        "a player received no update"
    )
    fleet.change_links(
        [("players", primary), *[(primary, "players")] * ("--control" in sys.argv)], 1
    )
    cut_at, sent_counts = time.time(), [player.sent_count + 1 for player in players]
    has_resumed = lambda: all(
        player.acknowledged_count > count for player, count in zip(players, sent_counts)
    )
    wait_until(lambda: has_resumed() or all(player.reason for player in players), 45)
    duration_s = time.time() - cut_at
    return (
        not has_resumed() or duration_s > 10,
        f"after {duration_s:.1f} s: inputs applied again {has_resumed()}, disconnect reasons {[player.reason for player in players]}, epoch {players[0].epoch}",
    )


run_case(main)
