# Two followers that are cut apart look healthy

Found by a tester of the fixes to UTC and monitoring, a model. `status --check` passed. Stopping the steerer then left
none, and hosts reached 9.8 ms.

**Cause.** Health knows only each server's link with the steerer.

**Open.** No time.

**Test.** `tests/cases/operator/followers_cut_apart_look_healthy.py`, which is expected to fail.
