# A broken search domain keeps an uninstalled server running

Found by a tester of the last fixes to floors and commands, a model. If a pod's search domain answered SERVFAIL, `wait-to-stop` went on waiting though its names were gone.
It was shown with a mock name server, not on Kubernetes. 0.3.0 has no such wait.

**Cause.** The chart's seed has no final dot, so the resolver tries the search list first, and reports a passing failure if any entry has one. `awaits_name_server` takes that for an outage of DNS.

**Fix.** After such a failure the name is asked for again with a final dot. If that is denied, the name is gone.

**Rejected.** A final dot in the chart's seed: glibc doesn't match such a name in `/etc/hosts`, and other configurations would keep the bug.

**Cost.** A seed that resolves only through the failing search domain counts as gone. If no other address answers, the command then exits 3 after 10 s. The chart's seed is a full name.

**Test.** The case `broken_search_domain_keeps_uninstalled_server`.
