# A restart hides a freeze that shows only in the site's scope

Found by a tester of the fixes to the time core, a model. The host read 3.5 ms out of order in that scope, and reported
no window.

**Cause.** The page's notes hand on only the cluster's untested span.

**Open.** No time. The notes have 78 bytes to spare, and one more estimate takes 33.

**Test.** `tests/cases/clocks/restart_hides_site_scope_window.py`, which is expected to fail.
