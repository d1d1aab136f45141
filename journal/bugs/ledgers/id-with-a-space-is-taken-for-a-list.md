# An id with a space was taken for a list

Found by the second tester of the fixes to `order`, a model. A slice of a ledger whose ids hold spaces was refused if one
reference pointed outside it. Release 0.3.0 judged it.

**Cause.** [An earlier fix](after-list-is-misread.md) refused every missing id that holds a separator.

**Fix.** Such an id is odd only in a ledger whose own ids hold none.

**Cost.** Where ids do hold separators, a list in an unknown form was again just a missing id, until [a later fix](odd-id-hides-lists.md).

**Test.** `tests/cases/ledgers/id_with_a_space_is_taken_for_a_list.py`.
