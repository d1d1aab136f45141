# Long frames are skipped after a crash

Found by a tester of the fixes to the time core, a model. With `frame_ms = 10000`, a steerer's crash left 30 s without a
frame, and hosts reached 11 ms.

**Cause.** By reading: the steerer waits a whole period for a dead anchor.

**Open.** No time. To try: a patience that does not grow with the period.

**Test.** `tests/cases/clocks/long_frames_skipped_after_crash.py`, which is expected to fail.
