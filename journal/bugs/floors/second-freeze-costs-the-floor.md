# Each freeze of a host cost it a true floor for longer

Found by a tester of the time core, a model.

A freeze during an exchange shortens its round trip, and so seems to disprove the floor. The host then used none for 2 s, and
eight times as long after each later freeze, up to ten minutes. A first fix only let that lapse after ten quiet minutes.

[The timers are gone](disproved-floor-is-used-again.md). The next three exchanges show the freeze, and the floor was back after 0.2 and 0.6 s.

Tests: `second_freeze_costs_the_floor`, and `Trial.EachFreezeInAnExchangeCostsTheFloorForThreeMore`.
