# C2 and K9: freezes of the simulated fleet that no check reports

**Found by** an audit of the tests, run by a model. The fleet test bounded only the median freeze, with one seed.

**Change.** Two tests check every freeze against 3 s. With stalls, elections and two rack losses, all three seeds pass.

**Still open.** With pauses too, seeds 0, 3, 4 and 12 of the first 16 had freezes of 4.4, 4.8, 3.04 and 3.04 s at `2dc5325`. They were not traced.
`pauses_stalls_and_two_rack_losses_freeze_no_match_for_3_s` is expected to fail. The check of P5 in generated scenarios still exempts every match during any impaired path, and counts from the latest fault of any match.
