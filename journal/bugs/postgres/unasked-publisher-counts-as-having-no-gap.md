# A publisher that wasn't asked counted as having no gap

Found by a study of the open wrong answers, by a model. The primary showed [10, 20], its promoted standby refused, and that one's reopened subscriber gave [10].

**Cause.** The subscriber asked whether the publisher owed a gap, and took an error for a no. `ALTER SUBSCRIPTION ... CONNECTION` didn't ask at all.

**Fix.** Only an answer counts: the subscriber adds the gap unless the publisher says that it owes none. A new connection is asked too. The question now also covers a publisher that was restarted, is a restore that was never used, or is a subscriber.

**Other places.** Every call in the extension that can fail was read for the same fault. One more had it: a backup's label that couldn't be opened or parsed counted as no label, which could let `reopen_last_promotion` reopen a copy's gap.
It now counts as a backup that was never used. The others fail, or already took the cautious side: the question whether a publisher is a dump's original, a ledger that a dump can't count, and a clock that refuses during a dump or a discard.

**Cost.** A gap to delete if the publisher can't be asked, or is below version 5.

**Tests.** The cases `unasked_publisher_counts_as_having_no_gap`, `new_connection_hides_the_publishers_gap` and `unreachable_publisher_counts_as_having_no_gap`, and `test_an_unreadable_label_counts_as_an_unused_backup`.
