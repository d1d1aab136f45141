# A thawed server vouched for its being believed alone

A tester of the core's fixes, a model, found it. One server was frozen for 3 s, clocks and all, while `--no-unmasked-site` was saved. Once it thawed, new remote reads were 3 s wrong.

**Cause.** [An earlier fix](stale-seed-is-believed-alone.md) let any server with a steerer vouch for the roster. But a server knows that it has one only by its own clock, which is what is in doubt.

**Rule: no server vouches for its being believed alone** (rule 5 of `Trust`). Every known server is asked first. The wait ends once most have answered with a steerer, since a
majority holds the first change that the reader has missed. Otherwise it ends once all have answered or stayed silent. An agent does this once, and a remote handle in each read.

The tester proposed this only for a site that lists several servers. That leaves a site of one, whose server misses the withdrawal in the same way.
One second server would not do either: two may be frozen together.

**Cost.** Only in unmasked sites, and none in a cluster of one server. Each remote read there [that only one server answers](unmasked-remote-reads-wait-for-far-sites.md) takes one more round trip, to the nearest majority of the servers that it knows, which may be in other sites.
Its timeout must allow for that. If most are silent, one read in a minute waits about 0.3 s. A floor that no server with a steerer has vouched for now waits for the same majority.

**What is left.** A directory names two servers of each other site, so in a large cluster most of the known ones are no majority. All of them would have to have missed the change, and not noticed.

Tests: `thawed_seed_is_believed_alone`, `StaleSeed.IsNotBelievedAloneThoughItClaimsASteerer` and `Remote.ASitesOnlyServerIsNotBelievedOnceOtherSitesKnowBetter`.
