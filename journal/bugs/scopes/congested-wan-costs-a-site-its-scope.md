# A congested link to other sites cost a site its own scope

Found by a tester of the fixes to steering, a model. When a site's round trip to the others rose from 10 to 30 ms, its own scope went from 0.3 to 8.8 ms. At `refuse_ms` 10 its reads were refused.

**Cause.** [A fix for cut links](../steering/cut-links-pass-for-distance.md) took an anchor with no fresh link to another site for a slow one. But a link keeps its best messages, so it also looks stale after a rise in delay.
The site lost its pins in the cluster's scope, and narrower scopes use only the anchors that the cluster chose.

**Fix.** That part of the fix was undone. **Cost:** its bug is open again.

**Test.** The case `congested_wan_costs_a_site_its_scope`.
