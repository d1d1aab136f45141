# Remote reads in a site's scope timed out while another site stood in

Found by a tester of the library, a model. A site was cut off from the other servers, and a handle lost its packets to
it for a moment. From then on its reads in the site's scope timed out, while new handles read.

The handle had moved to another site, which it picks by the cluster's time, and counted only that site's answers. Those
never have the scope.

In a scope that the other site lacks, a read now asks home and counts home's answers (`RemoteRead::voters`). It still
asks the other site too, so such a read sends two more requests.

`Remote.HomeGivesItsScopesWhileAnotherSiteStandsIn` and the case `remote_site_read_hangs_while_away` show it.
