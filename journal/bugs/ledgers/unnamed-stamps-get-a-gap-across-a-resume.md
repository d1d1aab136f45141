# Unnamed stamps get a gap across a resume

Found by a tester, a model. For a ledger with no timescale, and lists taken with `--scope site`, `order` proved a gap of 17,867 ms across a resume. At most 17,821 ms had passed.

**Cause.** The spans were judged by the site's list, but counted as the cluster's for the gap.

**Fix.** They are in their lists' scope for the gap and the resolution too (`Doubts::scope_of_unnamed`). That costs such ledgers the gaps over 100 ms that no list vouches for.

Tests: the case of this name, and `Lists.SpansThatNameNoTimescale*`.
