# A restart's gap began at the host's last sync

Found by a tester of ledgers, a model. The agent stopped 15 s before PostgreSQL, which went on committing. The gap covered all 15 commits.

**Cause.** The closed time never passed the last sync, so that a jump of the clocks could not hold up later commits.

**Fix.** Beyond the last sync, each visit may raise it by the time that the closer's last round took, up to twice the planned round, and never past the clock. A jump then moves it by about one round at most. Order doesn't rest on that, since every stamp is above the closed time.

**Rejected.** A second mark that follows the clock freely, and only starts gaps, would start a gap too late after a jump.

**Cost.** After a jump forward, a commit can wait up to about 2 s longer, by reasoning. With no agent, the case's gap began 2.0 s before the stop.

**Test.** The case `restarts_gap_begins_at_the_last_sync`. The five cases on jumps are unchanged.
