# A pause starts an era ahead of the date

Found by the tester who recorded clients under faults, a model.

A steerer was paused for 40 s in the middle of a round, while its wait for an era ended. The era began 40 s ahead of the date, and after a restore stamps went back by 36 s.

It paired the date after the pause with reports from before it. A [pause](../../what-lapses-at-a-pause.md) now ends the round. That costs one round.
The date can still be later than the reports by a round's wait and 0.4 s.

Test: `pause_starts_era_ahead_of_date`.
