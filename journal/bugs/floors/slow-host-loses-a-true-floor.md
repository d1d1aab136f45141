# A slow host lost a true floor

Found by the swarm's keeper, a model, on taking an old excuse out of the judge. A host's clocks ran 2% slow for 5 s, and it stayed 12 ms wide where 4 was due.

**Cause.** Its round trips beat the floor, its rounds failed, and it left for another site. So [the floor's trial](disproved-floor-is-used-again.md) got no verdict, though that site
caught the host's clocks three times.

**Rule: a fault of its own clocks excuses the beats that are still on trial,** on a host as on a server. A floor that has lost its trial stays lost.

Test: `tests/cases/floors/slow-host-loses-a-true-floor.toml`.
