# One anchor that had jumped back stopped the frames for good

Found by the swarm, at seed 131010595. All three servers restarted. One of a site of two had jumped back by 1.3 s, and its peer had rebooted. No frame was made again, in 20 of 30 seeds of the file.

**Cause.** An anchor gets no pin if half of the others are over 500 ms behind it. So the one liar cost both sound anchors theirs. Nor did it drop its time: its peer had none of its own to show, and so counted as agreeing.

**Rule: an anchor that is behind most of the others counts against none.** All 30 seeds then passed. The rule is part of the policy, and `next_frame` checks the pins as before.

Not counting such a peer as agreeing was considered. But a sound server could then drop the only right time beside a site that was frozen.

**Cost.** If most of the anchors that report jump ahead together, they may drag the horizon along.

Test: `tests/sim/faults/liars/liar-behind-two-after-a-gap.toml`.

## Other seeds of that swarm

None had a wrong span on a sound node, and all are of kinds that [are known](../../../docs/internals/simulator.md#known-failures).

| seeds | cause |
| --- | --- |
| 131006475, 131009446 | A site returns through which two others are much closer than by their own link. |
| 131008990, 940221930 | One of two servers loses its clock, while under three sound hosts have the time. |
| 131008796 | A site's only host loses a run of packets in a short calm stretch. |
| 131031882 | All servers' wall clocks step while one of the three hosts is wild, so they wait for an era. |
