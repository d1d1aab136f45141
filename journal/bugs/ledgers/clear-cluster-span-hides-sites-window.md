# A clear span in one scope vouched for the others

Found by the tester of ledgers and PostgreSQL, a model. At level 4, a site's span inside the site's window proved a
false order by over 1 ms, because the record's cluster span was clear.

**Cause.** `widen` returned at the first scope that was listed and clear, and kept all spans. That also kept a cluster
span that no list covered, beside a clear site span.

**Fix.** Each scope's span is judged by that scope's list: kept, widened or dropped. A list that names no scope still
serves all of them.

**Cost.** A span in a scope that the host's lists don't cover no longer proves anything.

**Test.** `tests/cases/ledgers/clear_cluster_span_hides_sites_window.py`. With this fix alone it was still wrong in 3 runs of
20, in which the site's window began too late as well. That was the agent's fault. The rule itself is in
`Lists.EachScopesSpanIsJudgedByThatScopesList`.
