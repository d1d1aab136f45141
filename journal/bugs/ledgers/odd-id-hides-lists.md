# One id with a space hid every list in `after`

Found by a tester of the connectors, a model. A contradicted ledger whose `after` held `{login,order}` exited 0 under `--allow-unproved`, because one event was called "opening balance".

**Cause.** [The fix for ids with spaces](id-with-a-space-is-taken-for-a-list.md) turned the guard off if any id held any separator.

**Fix.** A missing id is a list if it holds a separator that no id holds. It is one too if cutting it at the separators that its own event's id lacks gives an event's id.

**Rejected.** Remembering the separators alone passes `login order` beside "opening balance". Going by the event's own id alone refuses a slice of a ledger with ids of several forms.
Cutting every reference would triple the sorting where all ids hold a space.

**Cost.** Where ids have several forms, a reference to another form is sorted once more for each piece, which was not timed.

**Left.** `a b` on the event `x y` is one missing id, of the same form as the event's own.

**Tests.** The case `odd_id_hides_lists`, and `Misreading.IdsThatHoldSeparatorsHideNoListAndAreNotTakenForOne`.
