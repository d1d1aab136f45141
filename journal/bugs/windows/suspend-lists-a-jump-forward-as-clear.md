# A suspend hides a jump forward

Noted by an earlier tester, a model (K133, and a part of K29).

A host jumped 3 s ahead, stamped an event, and was suspended. The gap in its list ended at its next span, below the stamp.

The gap now reaches the highest edge that the lost span could give. A window also ends no earlier than the one that the last agent left.
A host that is resumed from an older image has forgotten its counter too, so a stamp from after the image can still escape.

**Cost.** The gap after a suspend may be longer, and `order --doubtful` then proves less. Not measured.

Test: `suspend_lists_a_jump_forward_as_clear`.
