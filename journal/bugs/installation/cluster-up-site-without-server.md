# `cluster up` never got ready with more sites than servers

Found by a tester of the operator's tools, a model. Hosts in a site with no server were told that the cluster knows no
such site.

**Cause.** The description declared no host sites.

**Fix.** It declares every site, so one may also lose its last server.

**Cost.** None.

**Tests.** The case `cluster_up_site_without_server`.
