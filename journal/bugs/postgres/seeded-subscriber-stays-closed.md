# A subscriber that was seeded from a dump stays closed

Found by a tester of the fixes to subscribers and dumps, a model. After its takeover and `reopen_last_promotion`, it still refused the times since the dump. It gave no wrong rows.

**Cause.** The dump brought a gap of its own, for the commits that it lacked. The call reopens only the takeover's.

**Left open in 0.5.0.** The call could delete every gap inside the takeover's, or each that was still open then. But the publisher's own gaps look the same, open ones
too, and reopening those would give wrong answers. Telling them apart needs a new `cause`, which databases of version 2 refuse.

**Test.** The case `seeded_subscriber_stays_closed`.

**Fix, in version 4.** The manifest tells which gap is the dump's own. The first subscription to the stamps deletes it, since the takeover's
gap will cover it. At first that held only before the first use; `test_a_seeded_subscriber_may_commit_before_it_subscribes` shows the rest.

A database that has subscribed twice keeps the first takeover's gap, on purpose. The operator's word is about the last publisher. The first may have been another, whose commits never all came, and the database looks the same either way.
