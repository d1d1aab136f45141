# An unused publisher had no gap to bring over

Found by the tester of clients, a model. A promoted standby that lacked a commit served only a subscription. The operator compared the gaps, as the manual said, and reopened the subscriber. A snapshot of [10, 20] gave [10].

**Cause.** A promotion's gap is written at the first use of the clock, and serving a subscription is none.

**Fix.** A new subscriber to the stamps asks its publisher whether it has yet to add that gap. If so, it warns, and adds one for the whole past, which reopening leaves. The manual now has the operator read the publisher's clock before comparing.

**Rejected.** Reading the clock there from the subscriber. That would end a restore, and could wait for synchronous standbys.

**Cost.** One more connection when a command first lists the stamps. Such a subscriber refuses its past until a superuser deletes the gap.

**Left.** Only the manual's step covers a publisher that doesn't answer, is below version 3, is replaced by `ALTER SUBSCRIPTION ... CONNECTION`, or is a restore that has yet to find a part missing.

**Test.** The case `unused_publisher_has_no_gap_to_bring_over`.

**Mended since.** A tester of the fix, a model, found two faults. Default privileges could keep the subscription's login from asking, so version 4 grants that function to all: `default_privileges_hide_the_publishers_gap`.
Under version 3 they still can. And the warning's hint named the gap by its start, which a gap copied from the publisher may share. It now says to delete first and copy afterwards; no test covers that wording.
