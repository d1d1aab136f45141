# A new era lists a jump as clear

Found by reading, by the model that fixed [the lost list](lost-list-hides-a-jump.md).

All servers rebooted, and a host jumped 2 s ahead and read. Its span had expired by the time a new era began, so nothing contradicted it, and the list gave the whole outage as clear.

No sync in one era tests the reads of another. So a new era now opens a gap in the list, as a suspend does. The cost: on sound hosts too, `order --doubtful` widens the stamps
between the last sync of an era and the first of the next. The count of jumps, and so the alarm, is unchanged.

A gap used to reach the lost span's upper edge, which a step of the wall clock can raise by hours. It now ends where that span ceased to be readable.

Tests: `new_era_lists_a_jump_as_clear`, `DoubtBook.ANewEraDoubtsTheReadsSinceTheLastTest`.
