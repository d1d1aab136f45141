# `member wait-to-stop` let one of the only two sources of time go

A tester of the chart and the commands, a model, saw it once. Beside a third server that only votes, one of a site's two was let go, and hosts got no time.

**Cause.** The command asked whether the rest were a majority, but not whether they could give time.

**Fix.** Neither server of a site of two may stop if the rest would have no site that gives time. A cluster's one unmasked source has no peer to wait for, and goes as before.

**Cost.** Such a cluster needs a third server in that site for a rollout, or the manual's command for stopping several.

**Tests.** The case `one_of_two_sources_stops`, and `Stopping.NeitherOfTheLastTwo*`.
