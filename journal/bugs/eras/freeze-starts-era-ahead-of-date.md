# A freeze starts an era ahead of the date

Found by the tester of the core, a model.

The steerer's site was frozen for 40 s during the countdown. The era began 40 s ahead, and after a restore stamps went back 35.7 s.

**Cause.** A pause ended the steerer's round, but a freeze didn't. So reports from before it met a date from after it.

**Rule: whatever may have been a pause ends the round,** in the cluster and in each scope. The cost is one round after a forward step of over 0.4 s.

Test: `freeze_starts_era_ahead_of_date`. The same line for scopes has none.
