# Anchors that missed a long frame waited for the next

Found twice by a tester of the time core, a model.

- At `frame_ms` 5000, two of three anchors died. Spare servers got their posts after 21 s, and hosts reached 7.3 ms.
- At 10000, a cut of 1 s met a frame. The site's scope was past 5 ms from 4 to 10 s after it had healed.

**Cause.** The steerer looks at its anchors only when it probes them, and a frame that left some out stood for a whole period. A silent anchor also had three periods of grace.

**Rule: a round in which any anchor was silent or got no pin is repeated after half a second, and the grace is 2 s at most.** Hosts then reached 2.7 and 4.0 ms.
With only the grace shortened, a site would still wait for periods on end while other sites keep the frames coming.

A tester of that fix, also a model, killed the steerer with the anchors. The new one allowed each a whole period to answer, and hosts reached 6 ms. An anchor that has missed a probe now gets 2 s beyond `takeover_ms` at most.

**Cost.** While a site lacks an anchor, frames come up to twice a second, whatever `frame_ms`. Nothing changes at the default.

Tests: `dead_anchors_kept_for_four_frames`, `brief_cut_costs_a_whole_frame`, and `tests/sim/faults/steering/two-anchors-die-between-long-frames.toml`.
