# Wall steps on two sites, 220 ms apart, end the era

Found by a tester of the fixes to the time core, a model. The manual had just called steps within 250 ms safe.

**Cause.** A server is [a witness for 250 ms](wall-step-on-two-sites-ends-era.md), and polls use up part of that.

**Fixed in part.** A server in doubt now polls every 10 ms, not 50, and the case passed all 12 of its tries where it had failed the first.
The limit is now 250 ms less a round trip, a poll and any delay in waking, so the case can still fail on a busy machine, and the manual still says
150 ms. Some limit must stay: [steps that are further apart look like a freeze](makestep-one-machine-at-a-time.md).

**Test.** `tests/cases/steps/steps_within_250_ms_end_era.py`, which may fail, and `AfterAStep.AServerLooksForWitnesses*`.
