# Long frames were skipped after a crash

Found by a tester of the fixes to the time core, a model. With `frame_ms = 10000`, a steerer's crash left 30 s without a
frame, and hosts reached 11 ms.

**Causes.** A round waited a whole period for a dead anchor's reply. And an anchor called itself lagging if it had had no prompt exchange for half a second,
though it polls only once a period, so its report could be dropped. With only the first mended, hosts still reached 5.3 ms.

**Rule: a round waits half a second at most for replies, unless they have been slower, and one that makes no frame is repeated as soon.** An anchor lags only after two periods.
Nothing changes at a `frame_ms` of 250 or less.

**Still open in part.** Beside many other clusters on one machine, 2 of 20 runs of the case reached 5.2 and 5.5 ms, for a second or less, at 21 s and 30 s. That is
when frames were due, so we think that none was skipped, and that a pin rested on one slow exchange. We didn't trace it. The case stays listed as open.

Tests: `long_frames_skipped_after_crash`, `tests/sim/faults/steerer-dies-between-long-frames.toml`, and `Sources.AServerLagsOnlyIfItsUsualRoundTripsHaveGrown`.
