# Hosts took up to 38 s to join a new region

Found by the tester who checked the record of reads, a model.

A site of hosts was moved into the region of one of six other sites. Half of its hosts were refused in that scope for 4 to 38 s. A host
raced three of its eight contacts, and the next three only 64 rounds later.

A host whose site in use is outside its region now races all its contacts at once, and three more in every eighth round. That costs a
fifth more requests for as long as no site of its region answers.

That left the case wrong on a busy machine, by up to 14 s. One late reply loses a race, and the region's site was then raced again only in its turn, about
every 4 s. [A directory now lists it first](region-beyond-eight-sites-never-found.md), and a host races that contact in each of its first 16 rounds outside the region, and in every race after.
On one busy core the case was wrong in 6 runs of 6 before, and in none of 18 after.

Tests: `host_site_slow_to_join_region`, and `MovedHosts.*`.
