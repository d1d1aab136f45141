# With a long poll, quick replies still restored a floor

Found by a tester of the fixes, a model. With `poll_ms` 5000, [the earlier bug](quick-replies-restore-disproved-floor.md) still gave reads 16.7 ms out of order.

**Cause.** It took eight unexplained beats to lose the trial, which was 20 s at that poll.

**Rule: a way back that stays quick for a second round loses it at once.** A route that moves both ways between two rounds is still a freeze to the host.

Tests: `long_poll_restores_disproved_floor`, and `Trial.ARouteThatGoesOn*`.
