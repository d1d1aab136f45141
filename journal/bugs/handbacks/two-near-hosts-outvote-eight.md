# Two wrong hosts outvoted eight sound ones

Found by a tester of the clocks, a model.

All of a site's servers rebooted while two of its three hosts were frozen alike for 8 ms. Seven sound hosts in a far site
handed the time back too. The servers took the two wrong hosts' time, and sound hosts read 6.3 ms out of order.

A server narrowed the median of all votes by the median of its own site's. That of three rests on two hosts. "Three
agree" was tested only against the median of all, and only by overlap.

**Rule: each edge needs three hosts, and more than half of the votes**, among all hosts and among the site's own. Requiring
three near hosts to *overlap* would not do, as [the next bug](two-wild-hosts-set-stepped-servers.md) shows.

It costs width where few hosts vote: three give their outer edges, and four the second worst. A tester measured that: one of three hosts had not
synced for 45 s, and the servers came back 13.5 ms wide, where they had been at 0.15. They can't tell that run from one in which the two narrow hosts are wrong.

Tests: `two_near_hosts_outvote_eight`, and `HandingBack.TwoWrongHostsOfTheSiteSetNoEdgeWithinWhatFarOnesAllow`.
