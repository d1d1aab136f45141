# A subscriber that was seeded from a dump stays closed

Found by a tester of the fixes to subscribers and dumps, a model. After its takeover and `reopen_last_promotion`, it still refused the times since the dump. It gave no wrong rows.

**Cause.** The dump brought a gap of its own, for the commits that it lacked. The call reopens only the takeover's.

**Left open in 0.5.0.** The call could delete every gap inside the takeover's, or each that was still open then. But the publisher's own gaps look the same, open ones
too, and reopening those would give wrong answers. Telling them apart needs a new `cause`, which databases of version 2 refuse.

**Test.** The case `seeded_subscriber_stays_closed`.

**Fix, in version 4.** The manifest tells which gap is the dump's own. Subscribing to the stamps before the first use deletes it, since the takeover's
gap will cover it.

**Kept on purpose.** Deleting it in a database in use was tried, and taken back. Such a one may have been restored after a loss, and later subscribe to a server that never had the lost commits.
Reopening would then change a snapshot. The same goes for the first gap of a database that has subscribed twice: the operator's word is about the last publisher, and the first may have been another.
In both, a superuser who knows better deletes the row.
