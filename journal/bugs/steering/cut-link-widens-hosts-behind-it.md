# A host behind a cut link widens

Found by a tester of the fixes to steering, a model. In a site of three, one server was cut off from another and from a host, as between two racks. That host had 9.1 ms after 39 s. No read is wrong.

**Cause.** [One end pays for a cut link](cut-links-pass-for-distance.md), and here it is one of the two servers that the host reaches. The steerer doesn't know whom hosts reach.

**Rule: of two ends that are alike, the one that hosts ask far less gives way.** The host stayed at 0.2 ms. If each end has hosts that the other lacks, one group still widens: only a server that may lie relates the two.

**Test.** The case `cut_link_widens_hosts_behind_it`.
