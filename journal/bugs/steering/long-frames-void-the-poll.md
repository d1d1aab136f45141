# Long frames made hosts ignore their poll

Found by a tester of the time core, a model. With `frame_ms` 1000 and `poll_ms` 2000, a healthy host sent 24 requests in each poll, where 0.3.0 sent 2.5.
With `frame_ms` 3000, cluster time also stopped leaning toward UTC.

**Cause.** A server counts as stalled 500 ms after each frame, however far apart frames are. Two of this release's fixes gave that a cost: hosts hurry
for a stalled server, and it drops the references' votes.

**Rule: for those two, frames have stopped only once two are overdue, or the server knows of an outage.** Losing the steerer is one at once, so `recover`
hears the hosts as before. Making the stall itself later was not done: `recover` would have waited twice as long.

Tests: `long_frames_void_the_poll` and `long_frames_never_lean_to_utc`.
