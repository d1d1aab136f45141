# A step back misplaced another source's measurement

Found by a tester of UTC, a model. The wall clocks stepped back by 5 s, and chronyd turned to a source that it had polled just before. Reads of UTC
were 5 s off for a poll. 0.3.0 refused.

**Cause.** chronyd reckons an age on its own time, which had come twice. The search for that time went back from the present, and stopped at the later one.

**Fix.** It stops at the earlier. And since a step may be older than any reading, a measurement counts only if it was seen to follow another of the same source.

**A wrong first try** counted chronyd's own corrections as steps, though it moves its samples with those. A reference whose source jumped back then spanned both
times for too long to be outvoted, and two scenarios failed.

**Cost.** A change of source costs one measurement. After a step back, measurements span both times for as long as the step was.

**Tests.** The case `step_back_misplaces_other_source`, and `Measurements.NorDoesItMoveOneFromBeforeIt`.
