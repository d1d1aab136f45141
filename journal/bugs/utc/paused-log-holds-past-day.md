# A paused log of UTC held the past day's file

A tester of the fixes, a model, noted it from the code. If logging paused for room past midnight, moving yesterday's file away freed nothing.

**Cause.** The writer keeps its last file open, to notice a move, until it has opened the next.

**Fix.** It lets go at the new day's first entry.

**Test.** `UtcLog.APastDaysFileIsLetGoThoughTheNextCannotBeBegun`.
