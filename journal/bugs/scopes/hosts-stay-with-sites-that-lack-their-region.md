# Hosts and remote reads stayed with sites that lacked their region

Found by the tester of hosts and scopes, and by the one who sorted the swarm's failures, both models. Each host below reached two steered servers of its region.

| case | how it showed | cause |
| --- | --- | --- |
| `cut_off_server_costs_hosts_their_region`, `region-scope-widens-beside-a-steered-site` | The region widened until it was refused. | Below level 4, a home without frames counted as giving it. |
| `region-scope-stays-with-a-lagging-site` | The same. | So did a home that lagged by 100 ms. |
| `far_region_is_never_given_to_a_host_site` | Hosts never had a span there. | A site of the region was preferred only by 5 ms. |
| `host_site_slow_to_join_region` | On busy cores, a host took up to 4.9 s to find a new region, in 4 of 10 runs. | By reading: the region's site had to win on width with two single round trips in a row, against the luckiest of the site in use, and had one try in three rounds. |
| `remote_region_read_times_out_beside_a_dead_server` | Reads timed out. | They had settled on a nearer site, and the region's offer lost the same contest. |

**Rule.** A host that lacks its region takes it from any site that gives it, with no contest, beside the site that it uses. [The decision](../../a-third-site-for-the-region.md) has the options and the cost.

Trying to break the first version showed three more forms, each now with a test:

- A host that stayed at home sought its region only among the first contacts, so one dead server hid it. It now asks all that haven't shown themselves to be outside.
- A remote read outwaited a takeover for 1 s, as an agent does. It now looks at once.
- A host that was away asked two of its own servers, one of them always the same. If that one lied, its site's scope widened for good. After a split it now asks a third.

**Tests.** Those cases, and the `Scopes` tests with `FarRegion` in tests/agent/scopes_test.cc.
