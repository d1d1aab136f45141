# The new pacing on separate machines

## The questions

Since 0.6.0, [the pacing](keeping-the-capacity.md), [the sharing of a capacity](crowds-after-review.md#a-restarted-server) and [the choice of a site](the-health-of-a-site.md) were rebuilt in the simulator alone.
It has misled us on pacing three times, and one machine has no queue ahead of its servers.

1. In turn with 0.6.0, how wide are 5,000 hosts a server through a lost site, and 400 a server? Which capacity do servers find, and do they keep it? That takes the 29 machines of `bench/machines/slice.toml`, or a core-hour a minute.
2. If the aim of 2.7 ms is missed, is that the budget, the mark or the retries? The same 29.
3. At the whole target, do the cold crowd and the faults still bring needless elections, and send hosts away from sound sites? No slice has the steerer's load, the long links and the crowd together. It runs once.
