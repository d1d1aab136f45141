# A restart hid a freeze that showed only in the site's scope

Found by a tester of the fixes to the time core, a model. The host read 3.5 ms out of order in that scope, and reported
no window.

**Cause.** An agent sets its spans aside when it covers a step or gives them up, and tests them at the next sync. The page's notes
handed on only the cluster's.

**Rule: the next agent inherits all that was set aside,** with its era, and whether a server has been heard in that era since.
That closed two more ways to lose a window, which were known from reading: a restart while the page had no span, and a restart
followed by a new era. It costs 68 bytes of the notes, which are now nearly full.

Tests: `restart_hides_site_scope_window`, `Windows.ARestartHides*` and `Windows.NorDoesARestartFollowedByANewEra`.
