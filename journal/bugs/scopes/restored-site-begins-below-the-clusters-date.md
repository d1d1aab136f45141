# A restored site began its era below the cluster's date

Found by the swarm's new draws, at level 4. Wall clocks were spread by 100 s, and a site's stamps went back 52 s.

**Cause.** An era that the backup missed had begun at the cluster's time, which goes by the furthest wall clock of any site. The next began just before the cluster's, by the site's own clocks.
The scope should have waited, but read the countdown from the hosts' replies, which drop it in its last second.

**Rule.** While the cluster has no time, its steerer's heartbeats give the furthest wall clock, and every scope's date is at least that.

**A failed attempt.** The scope began at its own date, after waiting for the cluster's. Its first pins still aimed at the cluster's time. To stop that too would leave the two apart for good,
and one fast clock would then cost each site an hour after every power cut. So in a cut, it remains an assumption that the furthest clock answers.

**Cost.** A scope's new era goes by the furthest wall clock of any site, even a fast one. Not measured.

**Test.** The scenario `restored-site-begins-before-the-cluster`.
