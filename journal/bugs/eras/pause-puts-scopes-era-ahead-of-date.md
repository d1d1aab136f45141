# A pause is saved as a scope's lead, and leaves the scope wide

Found by the tester who recorded clients under faults, and by the tester of the swarm, both models.

At feature level 4, a site was paused for 1,000 s. Its next era began 998 s ahead of the date. After a pause of 35 s, its scope stayed at 12 ms.

The scope's steerer carried its voters' wall clocks forward on a timeline that counts a pause as 2 s. On waking it claimed a frame by those, and then ended its term for lack of backing.
The voters saved the false lead, and the next term took the whole pause for lost frames.

A [pause](../../what-lapses-at-a-pause.md) now ends the term before anything else, and the next begins at once. Measuring the voters' clocks against the steerer's own wall clock would not do: their answers wait in its socket through the pause.
The cost: such a pause of the steerer restarts the scope's wait for an era, and drops an operator's word. Most pauses of over 0.5 s did before.

Tests: `pause_puts_scopes_era_ahead_of_date`, `pause_leaves_own_scope_wide`, `paused-pair-narrows-slowly-at-level-4`.
