# A restart forgot a second disproved floor

Found by a tester of the fixes to floors, a model. A host disproved its floors to two sites, and its agent restarted. Once the first was
corrected it used the second again, and read 16 ms out of order.

**Cause.** The page has room for one.

**Rule: with more than one, the page says that no lowering is enough.** It costs such a host its floors until it reboots, or its page is deleted while the agent is stopped.

Tests: `second_disproved_floor_forgotten_at_restart`, and `Sites.ARestartedHostThatDisprovedTwo*`.
