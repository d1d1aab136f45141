# A subscriber's update never got its locks

Found by a tester of the fixes to PostgreSQL, a model. Overlapping reports of 2 s that read the clock kept the update from version 1 out for good. No release had this.

**Cause.** [On a subscriber every try was brief](update-stops-two-phase-subscriber.md), even with nothing prepared.

**Fix.** In both updates the tries double while nothing is prepared in that database, and are brief again once something is. Each still ends, so the worker is never held up for good.

**Test.** The case `update_starves_on_subscriber`.
