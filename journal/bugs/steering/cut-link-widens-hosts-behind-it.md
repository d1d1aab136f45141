# A host behind a cut link widens

Found by a tester of the fixes to steering, a model. In a site of three, one server was cut off from another and from a host, as between two racks. That host had 9.1 ms after 39 s. No read is wrong.

**Cause.** [One end pays for a cut link](cut-links-pass-for-distance.md), and here it is one of the two servers that the host reaches. The steerer doesn't know whom hosts reach.

**Open, for lack of time.** The fix stays, since without it every host of the site widens, and this one still had 5.3 ms.

**Test.** The case `cut_link_widens_hosts_behind_it`, which is expected to fail.
