# Hosts never found their region among more than eight sites

Found by a tester of the fixes to the time core, a model. With twelve sites, 4 to 6 of 16 hosts of a site without
servers still refused their region's reads after 49 s.

**Cause.** A directory lists eight sites, which were not chosen by region, and a host that has the time never draws
again.

**Rule: a directory lists up to four sites of the host's region first.** The other places stay for when the region is down. Agents of 0.3.0 gain from it too.

Tests: `region_beyond_eight_sites_never_found`, and `Responding.TheFirstContactIsInTheHostsRegionHoweverManySitesThereAre`.
