# Long frames were skipped after a crash

Found by a tester of the fixes to the time core, a model. With `frame_ms = 10000`, a steerer's crash left 30 s without a
frame, and hosts reached 11 ms.

**Causes.** A round waited a whole period for a dead anchor's reply. And an anchor called itself lagging if it had had no prompt exchange for half a second,
though it polls only once a period, so its report could be dropped. With only the first mended, hosts still reached 5.3 ms.

**Rule: a round waits half a second at most for replies, unless they have been slower, and one that makes no frame is repeated as soon.**
Nothing changes at a `frame_ms` of 250 or less.

**A third cause.** 2 of 20 runs still reached 5.2 and 5.5 ms, just before a frame. We blamed the busy machine, wrongly: the simulator showed it in 39 of 100 seeds once its oscillators
were at their bounds, as the case's are, and in 18 with no crash. Servers polled each other once a frame, at a phase of their own. So a pin could rest on links that were 11 s old, and
1.1 ms wide or more, before the frame's own 3.5 ms.

**Rule: a server polls its peers every 200 ms at least.** No seed of those 200 then passed 3.7 ms. It also mends the false lag, for which an anchor had been allowed two periods.
At a long `frame_ms`, polls among servers now cost a quarter of what they do by default. Nothing changes at 200 or less.

Tests: `long_frames_skipped_after_crash`, and `steerer-dies-between-long-frames.toml` and `oscillators-part-between-long-frames.toml` in `tests/sim/faults`.
