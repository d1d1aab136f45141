# A server whose name gained an IPv6 address was lost at its restart

Found by a tester who worked from public reports, a model. It listened on the new address, which the other servers and
the hosts could not reach.

**Cause.** It took the name's first address.

**Fix.** Among a name's addresses it takes the one on its stored roster, or else one of that family.

**Cost.** With an empty disk it still takes the first, since it has no roster yet.

**Tests.** The case `name_gains_ipv6_address`.
