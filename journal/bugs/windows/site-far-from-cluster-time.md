# `order` proved a false order in a site whose time was far from the cluster's

Found by reading, and then seen on real processes. At feature level 4, a cut-off site lost power, and began an era by wall clocks that were 3 s fast. Later a host's clocks
all jumped by 300 ms. With both hosts' lists, `order --pair` said "before" of two of the site's stamps that had come the other way round.

**Cause.** A list named no scope. `doubtful` printed the cluster's, and `order` applied it to a site's stamps with 500 ms to spare. That is enough only while each scope stays within D of the cluster.

**Fix.** Where scopes have their own times, each record names its scope and serves no other. `doubtful` prints the lists of its `--scope` and of the narrower ones.
An event is judged by its widest scope that is listed. Records with no scope mean what they did.

| option that lost | why |
| --- | --- |
| tell users to pass `--scope` | the default would still give a false proof |
| name the scope, but list only one | safe, but a ledger of site stamps that proved its order at level 3 would prove nothing at level 4 |
| name the whole timescale | a list outlasts eras |

**Tests.** The case `site_far_from_cluster_time`, and `Lists.AListThatNamesItsScopeServesOnlyThatOne`.
