# `why` listed a scope by a name that `--scope` refuses

Found by a model that [followed the manual](../../two-regions-from-the-manual.md). The table had the site's name, such as `east`, but `--scope` takes `site`.

**Cause.** The table printed each scope's own name. A site and a region may share one, so only a region is opened by it.

**Fix.** Each row begins with what `--scope` takes: `site (east)`. The JSON is unchanged, and there is no other cost.

**Test.** `why_names_a_scope_that_is_refused`.
