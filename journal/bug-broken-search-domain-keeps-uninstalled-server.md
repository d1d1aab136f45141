# A broken search domain keeps an uninstalled server running

Found by a tester of the last fixes to floors and commands, a model. If a pod's search domain answered SERVFAIL, `wait-to-stop` went on waiting though its names were gone.
It was shown with a mock name server, not on Kubernetes. 0.3.0 has no such wait.

**Cause.** The chart's seed has no final dot, so the resolver tries the search list first, and reports a passing failure if any entry has one. `awaits_name_server` takes that for an outage of DNS.

**Open; no fix has been tried.** A final dot on the seed should do.

**Test.** The case `broken_search_domain_keeps_uninstalled_server`, which is expected to fail.
