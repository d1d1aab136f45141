# A list in `after` was taken for one missing id

Found by the tester of the connectors, a model. `["a", "b"]` or `{a,b}` in a CSV cell left a contradicted ledger merely
unproved. `NULL` from mysql made a right one unproved.

**Cause.** Any text is a valid id, and a reference to a missing event is allowed.

**Fix.** A missing id that looks like a list is an error, and so is a ledger in which no reference resolves, as when
pandas writes `1.0` for `1`. `NULL` is a missing value. We did not parse the lists: `{...}` is also how Windows writes
one GUID, and such ids work.

**Cost.** A slice of a ledger is refused if all its references point outside it, or if one that does looks like a list
[while no event's id does](id-with-a-space-is-taken-for-a-list.md). No CSV id can be `NULL`.

**Test.** `tests/cases/ledgers/after_list_is_misread.py`, and
`Misreading.AListOfReferencesIsNeverTakenForOneMissingId` and `ReferencesThatAllMissAreAnError`.
