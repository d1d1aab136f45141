# A step that stayed in chronyd's fit

A tester of the connectors, a model, found it. With `minsamples 32`, reads missed UTC by up to 12 ms for 12 polls after a step of 50 ms.

**Cause.** The reference widened for 16 measurements, assuming that chronyd drops older ones. That option forbids it.

**Fix.** [The reference now compares chronyd with its measurements](leap-taken-by-the-node.md), so it is wide for as long as the fit is wrong. The cost is there too.

**Tests.** `tests/cases/utc/step_outlasts_the_widening.py`, and `Measurements.AStepIsCoveredUntilItHasLeftTheFit`.
