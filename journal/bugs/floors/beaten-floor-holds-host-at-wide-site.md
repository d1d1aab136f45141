# A beaten floor held a host at a wide site

Found by a tester of the fixes to floors, a model. The host stayed 11.6 ms wide for over 30 s, though another site gave 3.6. 0.3.0 moved at once.

A host stays with a site until its floor has a verdict, and [that trial never ended](quick-replies-restore-disproved-floor.md). The same rule mends both.

Test: `beaten_floor_holds_host_at_wide_site`.
