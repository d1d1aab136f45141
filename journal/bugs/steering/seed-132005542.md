# A host refused four reads at a small `refuse_ms`

Found by the swarm: the only failure in 20,000 seeds from 132000001, at b8e8409. `refuse_ms` is 4. Ten of a site's twelve servers crash, and another lags by 1.9 ms. One host refuses four reads,
though it has steered servers in reach. No read is wrong. b733d2c fails it too.

**Cause.** The site's hosts need the lagging server as their second source, which makes them 3.9 ms wide. They would leave for another site, but the two servers take the lag for a queue and set a pace, and
hosts don't leave servers that are draining queues. One lost packet then takes a host past 4 ms. With `poll_ms` 200 instead of 50 no host passes 1.2 ms.

**The attempt, which was left out.** A host searches elsewhere despite a pace, once its site is too wide and its own span is past three quarters of the limit. That passes the seed, at 3.0 ms. But it is also what every host
of a flooded site would do, and moving a flood to the next site is what the pace is there to prevent. It came too late to be tried under floods, and it cures only a refusal.

**Test.** The case `seed-132005542`. Since [hosts have one schedule](../../one-schedule.md) it passes at 41 of 41 seeds, and now must. No change was aimed at it.
