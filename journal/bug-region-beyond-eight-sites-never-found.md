# Hosts never find their region among more than eight sites

Found by a tester of the fixes to the time core, a model. With twelve sites, 4 to 6 of 16 hosts of a site without
servers still refused their region's reads after 49 s.

**Cause.** A directory lists eight sites, which are not chosen by region, and a host that has the time never draws
again.

**Open.** No time. To try: list the sites of the host's region first.

**Test.** `tests/cases/clocks/region_beyond_eight_sites_never_found.py`, which is expected to fail.
