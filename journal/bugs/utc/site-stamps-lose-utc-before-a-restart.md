# A site's stamps lose UTC before a restart

Found by a tester, a model. A site's servers stopped for 20 s, and `utc convert` had no bound for the site's stamps of the last 8 s.

**Cause.** Only entries within 5 s of the closest are used. Those from after the resume can't be used, but counted as the closest.

**Fix.** The closest is taken among those that may be used. It costs nothing.

Tests: the case of this name, and `UtcLog.NorDoesSuchAnEntry*`.
