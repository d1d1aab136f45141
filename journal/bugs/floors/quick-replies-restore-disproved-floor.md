# Quick replies restored a disproved floor

Found by a tester of the fixes to floors, a model. The way back fell from 20 ms to 2, and a hundred round trips beat the floor.
Then the way out was congested, the floor came back, and reads were 16.6 ms out of order. 0.3.0 was wrong too.

**Cause.** In [a floor's trial](disproved-floor-is-used-again.md), a beat whose reply was quicker than before counted neither way, as a freeze gives one. So the trial
never ended, and three slow requests completed the mark of lost time.

**Rule: one loss of time explains only the exchanges that were under way.** A later beat counts against the floor, unless it shows a further loss.

Tests: `quick_replies_restore_disproved_floor`, `Trial.ARouteThatGoesOn*` and `Trial.SoDoesOneThatEveryThirdReplyTakes`.
