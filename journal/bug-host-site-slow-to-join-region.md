# Hosts took up to 38 s to join a new region

Found by the tester who checked the record of reads, a model.

A site of hosts was moved into the region of one of six other sites. Half of its hosts were refused in that scope for 4 to 38 s. A host
raced three of its eight contacts, and the next three only 64 rounds later.

A host whose site in use is outside its region now races all its contacts at once, and three more in every eighth round. That costs a
fifth more requests for as long as no site of its region answers. A directory still lists eight contacts, so with more sites than that
the region's may be missing from it.

**Still open in part.** On a machine with about three times more work than cores the case was wrong in 9 runs of 10, by up to
12 s. That is not traced, and the case is listed as wrong sometimes.

Tests: `host_site_slow_to_join_region`, and `Sites.HostsThatAreMovedToAnotherRegionFindItsSiteAtOnce`.
