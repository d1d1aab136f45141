# A lost site was not named if it took the majority

**Found by** a tester of the packages, the chart and the alert rules, a model. With half of the servers gone,
`SpanclockSiteLost` stayed silent. With all of them gone, no alert fired.

**Cause.** Servers tell of sites only while they know a steerer, and every rule needed a server that answers.

**Fix.** Without a steerer, the rule names each site that was known in the last day and has no server that answers a scrape.
The new `SpanclockNoServers` fires for a cluster that has none.

**Cost.** A cluster that is retired on purpose alerts for a day.

**Tests.** The case `site_lost_silent_without_steerer`, and `packaging/prometheus/alerts_test.yml`.
