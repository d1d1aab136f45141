# A reference clock's dropout blurred a step

Found by a tester of UTC, a model. After a receiver's pause with a wall step of 50 ms in it, reads missed UTC by about 20 ms for a poll. 0.3.0 was right.

**Cause.** [The last fix](refclock-filter-blurs-a-step.md) took a mean's samples to be of one poll. chronyd keeps them until it has enough, however long that takes.

**Fix.** A mean reaches back to the same clock's mean before it. The first that a server sees only marks that place.

**Cost.** A new chronyd's reference clock votes one poll later.

**Tests.** The case `refclock_dropout_blurs_a_step`, and `Measurements.AReferenceClocksMeanReachesBackToTheOneBefore`.
