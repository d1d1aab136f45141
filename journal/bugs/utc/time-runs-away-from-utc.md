# Cluster time ran away from UTC

A tester of the connectors, a model, found it. With oscillators 90 ppm slow and 0.1 ms of jitter, time left UTC by 5 s a day.

**Cause.** The lean grew with the distance to the aim, but `near_scopes` had already brought the aim within 0.3 ms. And even the full pull, 15 µs a
frame, is less than the jitter, which kept setting trailing edges back.

**Fix.** The origin leads by a quarter of the way to the aim, up to half the fit's tolerance, so at most 100 µs.

Closing rates in ppm, against oscillators that are 100 ppm off, so that 50 is the most there is. Simulated, over 100 s, worst of four seeds:

| most lead | jitter of 0.05 ms | 0.3 ms | 0.5 ms | 1 ms |
| --- | --- | --- | --- | --- |
| 200 µs | 50 | 50 | 48.5 | 41 |
| 100 µs | 50 | 50 | 48.8 | 42 |
| 50 µs | 50 | 48 | 43 | 25 |

A lead of 200 µs took `Regional.TimeFollowsTheWallClocks` 16 µs past its limit. Always giving the old full pull still lost 3 ppm at a jitter of 0.15 ms.

**Left open.** While an anchor is away, `paced_aim` closes at half the spare slew, 25 ppm. The `Regional` tests pass with all of it, but an absent anchor
with the worst oscillator could then only just follow, and that was not put to the swarm.

**Cost.** While time is catching up, spans are wider: in a trial with a lead of 200 µs, by 0.13 ms in `metro.toml`. Otherwise they are the same.

**Tests.** `tests/cases/utc/time_runs_away_from_utc.py`, and `tests/utc/scenarios/lean-with-jitter.toml`.
