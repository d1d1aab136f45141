# A brisk scope's new era began below its last

Found by reading each use of a hold, once holds could shrink. With `takeover_ms = 5000`, slow wall clocks, a voter down and a
true `--trust-wall-clocks`, 113 simulated reads were out of order, the first by 1.5 s. No release has the defect.

**Cause.** A voter took a frame's time to be its horizon less the floor's hold, which is the longest that the scope has had. So
its lead was short by all that the hold had shrunk, which is under 0.4 s by default. With `takeover_ms` up to 2000, ten
runs stayed in order, presumably because the outage and the word's wait were longer than that.

**Fix.** A claim names its frame's own hold, in 8 more bytes.

**Tests.** `tests/sim/faults/scopes/lead-of-a-brisk-scope.toml`, and `Voting.AVotersLeadStaysTheSameWhenHoldsShrink`.
