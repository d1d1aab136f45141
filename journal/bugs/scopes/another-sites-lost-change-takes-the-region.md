# Another site's lost change took a host's region away

Found by reading, after seed 189 of the swarm refused a host's reads in its region. A steerer's site had been cut off with an unsaved change of regions.

**Cause.** A host that turned to that site took its scopes from the site's directory. Back home, its own servers had the roster that it already knew, so it never asked for theirs again.

**Rule.** Another site's later roster says what scopes a host is in only once it is saved. An unsaved one still comes with the directory of the host's own site, which is [given up if the change is lost](../liars/lost-change-stays-with-hosts.md). This costs nothing.

**Test.** `Scopes.NorDoesAnotherSitesChangeThatWasLost`.
