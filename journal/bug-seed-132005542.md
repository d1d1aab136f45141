# A host refused four reads at a small `refuse_ms`

Found by the swarm: the only failure in 20,000 seeds from 132000001, at b8e8409. `refuse_ms` is 4. Ten of a site's twelve servers crash, and another lags by 1.9 ms. One host refuses four reads,
though it has steered servers in reach. No read is wrong. b733d2c fails it too.

**Open, for lack of time.** It was not traced.

**Test.** The case `seed-132005542`, which is expected to fail.
