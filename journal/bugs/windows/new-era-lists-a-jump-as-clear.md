# A new era lists a jump as clear

Found by reading, by the model that fixed [the lost list](lost-list-hides-a-jump.md).

All servers rebooted, and a host jumped 2 s ahead and read. Its span had expired by the time a new era began, so nothing contradicted it, and the list gave the whole outage as clear.

No sync in one era tests the reads of another. So a new era now opens a gap in the list, as a suspend does. The cost: on sound hosts too, `order --doubtful` widens the stamps
between the last sync of an era and the first of the next. The count of jumps, and so the alarm, is unchanged.

A gap used to reach the lost span's upper edge, which a step of the wall clock can raise by hours. It now ends where that span ceased to be readable.

Tests: `new_era_lists_a_jump_as_clear`, `DoubtBook.ANewEraDoubtsTheReadsSinceTheLastTest`.

**It came back** with [one record of untested reads](../../one-record-of-untested-reads.md), in 4 runs of 16 of its case. If a new era's first answer gave no span, it counted as a test of the old era's reads, which were listed as clear with a margin of 98 s.
A scope with no span now begins its gap as soon as the agent knows of another era. The case was then right in 20 runs of 20, and `ANewEraTestsNothingWhileItIsTooWideForASpan` pins it.
