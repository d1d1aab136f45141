# A step back before the server's first start misplaced a peer's measurement

[An earlier fixer](step-back-before-first-start-misplaces-xleave.md), a model, noted this from the code, and another ran it. chronyd followed a symmetric `peer` with `xleave`, and the wall clock stepped back by 9 s just before
the server's first start. Reads missed UTC by 9 s for 9.9 s.

**Cause.** A measurement that looks young was taken to be so, as a step back delays chronyd's next poll by as much. It doesn't delay a peer's packet.

**Fix.** A peer's measurement may always reach back to the one before, so the server must have seen that come too.

**Cost.** With a `peer`, the first measurement after a start or a gap comes one poll later.

**Tests.** The case `step_back_before_first_start_misplaces_peer`, and `Measurements.APeersFirstOneMayBeOlderThanItLooks`.
