# A former subscriber's dump had no gap

A lead from a tester, a model, that the extension's fixer reproduced. Under version 2, an earlier release dropped the subscription while a commit with a lower stamp than the last had not arrived.
The publisher showed [10, 20], and the restored dump [10].

**Cause.** Only the update looked for [an unnoted takeover](earlier-releases-takeover-has-no-gap.md), and a restore makes none.

**Fix.** A dump without a manifest gets a gap for the whole past, with a warning, if it has a number from the sequence's first batch and never used the sequence.

**Rejected.** The update's test, of any number above the sequence. Every dump of version 3 has those.

**Cost.** Two sound kinds of earlier releases' dumps lose their past until a superuser deletes the gap, if they have stamps from version 1 or 2: one of named tables without the sequence, and a reopened subscriber's.

**Left.** It doesn't show if the publisher began at version 3, its first stamps were deleted, or the sequence was set. The dump then lacks a commit that was under way, as any of version 2 may: `dump_of_version_two_lacks_a_prepared_commit`.

**Test.** The case `dump_of_former_subscriber_has_no_gap`.
