# Wall steps on two sites, 220 ms apart, end the era

Found by a tester of the fixes to the time core, a model. The manual had just called steps within 250 ms safe.

**Cause.** A server is [a witness for 250 ms](bug-wall-step-on-two-sites-ends-era.md), and polls use up part of that.

**Open.** The manual now says 150 ms, and a later tester passed 140. The outage remains.

**Test.** `tests/cases/clocks/steps_within_250_ms_end_era.py`, which is expected to fail.
