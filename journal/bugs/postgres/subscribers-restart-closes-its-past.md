# A subscriber's restart closed its whole past

Found by a tester of ledgers, a model. A subscriber that had never used the clock was restarted, and later took over. `reopen_last_promotion` left its whole past refused.

**Cause.** The restart's gap begins at the closed time. A subscriber has none before its first use, since that would shut out the publisher's rows.

**Fix.** Subscribing starts the closer. It records its visits to such a subscriber as the time of a use, and the restart's gap begins there.

**Rejected.** Making no gap for a subscriber's restart is simpler, since the takeover's gap covers the past. But reopening that one would then also reopen all that a restored disk had lost.

**Cost.** A row that arrived after the last visit, with an earlier stamp, is outside the gap, as it always was on a subscriber that had used the clock. Reopening needs a subscriber that has all rows.

**Test.** The case `subscribers_restart_closes_its_whole_past`.
