# References stopped voting after a step

A tester of the connectors, a model, found it. After every wall clock stepped by 30 ms, no reference voted for 65 s, and `status` called them `good`. It also failed the swarm's seed 64051205.

**Cause.** A server ignored its chronyd until its span was narrow again.

**Fix.** A vote needs a true span, however wide. Only a suspected freeze stops it, and that shows as `no_time`.

**Cost.** Wide votes replace older edges. In a trial with a step of 50 ms, UTC's median half-width was 27 ms, and had been 6.

**Tests.** `tests/cases/utc/good_references_stop_voting.py`, and `tests/cases/utc/seed-64051205.toml`.
