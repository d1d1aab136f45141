# A step back before the server's first start misplaced an interleaved measurement

This was left by [the fix for a restart](step-back-beside-restart-misplaces-xleave.md), whose fixer, a model, noted it. With `xleave` and a step back of 6 s just before a server's first start since the boot,
reads missed UTC by 6 s for 10.8 s.

**Cause.** An interleaved measurement was taken when the one before it showed. The step made its age too small, so it passed for one from while the server watched. That fix knew of steps only from the
server's history, and a first start has none.

**Fix.** A measurement counts only if the server saw it come. If it may be a poll old, the server must have seen the one before it come too, from the same source and with no gap since.

That needs no history. chronyd times its polls by the wall clock, so a step back delays the next poll by as much, and an interleaved measurement always looks a poll old as it shows.
Ages are whole seconds, so a poll under 8 s, whose bursts are under 2 s apart, counts as such too.

| not taken | why |
| --- | --- |
| pass over one more measurement of every source | With `iburst`, UTC would come a minute later at each boot. |
| pass over one more after a gap, if the history has a step back | It misses a first start, and a change to a second interleaved source. |

**Cost.** After a start, a gap or a change of source, the first measurement comes one poll later with `xleave`, `filter`, a `refclock` or a poll under 8 s. Most of those were too old to count already.

**Left.** [A symmetric `peer`](step-back-before-first-start-misplaces-peer.md) answers at its own pace, so a step could still hide its measurement's age.

**Tests.** The case `step_back_before_first_start_misplaces_xleave`, and `Measurements.NorOneFromBeforeTheFirstStart`.
