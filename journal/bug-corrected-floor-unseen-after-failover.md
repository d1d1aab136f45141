# A host that has changed sites misses a corrected floor

Found by a tester of the fixes to the time core, a model. It was at 7.6 ms 33 s after the correction, where the control
had 1.6.

**Cause.** `Trust::on_floor` lifts the doubt only when the disproved site's directory is adopted, and without the floor
that site loses the race.

**Open.** No time. To try: lift it for any directory whose roster is no older than the host's.

**Test.** `tests/cases/clocks/corrected_floor_unseen_after_failover.py`, which is expected to fail.
