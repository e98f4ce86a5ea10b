# A primary on a lossy host

## Problem

`bench quorum primary-loss` had 378 ms with six matches of 8 players, and missed T12 at 502 ms with 40 matches of 64. The median match had 348 ms, so I looked for a timeout of 300 ms.
There was none. **No primary had handed over**, and its players had gaps of 100 to 300 ms all the time. The same held for each takeover that the lossy host of `lossy-survivor` won.

The rule for slow primaries sums the delays of commits above 10 ms. A request is repeated after 2 ms, and a commit needs two of three followers, so 30% loss hardly reaches that limit on a fast link.
A player learns of a loss only from the next tick. Its recovery needs three packets in a row, which succeeds in a third of the ticks, and the freeze is the worst such series of any player.

## Options

| Option | Assessment |
|---|---|
| Count each repeated request as a delay | A follower that waits 6 ms for a core looks the same, so busy fleets would hand over more. Not built |
| Gaps in the numbers of the acknowledgements | They show only one direction. Not built |
| Repeat unacknowledged updates in the packet of the next tick | Recovery then succeeds in 70% of the ticks (computed), also on the link of a player. It costs bandwidth on every path longer than a tick, and the match stays where it is. Not built |
| **The loss rate of the heartbeats** | The detector has it for both directions, and already uses it to doubt its own verdicts |

The first version marked the host as slow and handed over at the same moment, after 100 ms. When all six simulated hosts lost 15%, 8 of 10 matches moved once or twice, to hosts that had not noticed yet.
A host now announces the loss after 30 ms and hands over after 200 ms, and none moves.

## Result

With six matches of 64 players on a busy machine, the first version handed over 230 to 350 ms after the loss began. The median and longest freeze fell from 339 and 462 ms to 246 and 283 ms, in one run each,
and no later gap exceeded 41 ms. The floor is the loss of the players until then, since the rate needs about 30 heartbeats.

The final version, with 40 such matches on idle VMs and two faults each. The VM of the second column was the noisier one.

| Median and longest freeze, ms | Before | After |
|---|---|---|
| `primary-loss` | 348, 502 | 249, 371 |
| `lossy-survivor` | 99, 518 | 100, 352 |

The report of `lossy-survivor` counts 36 reconfigurations without a fault, probably the hand-overs of the lossy winner, since it explains only one epoch for each fault.
