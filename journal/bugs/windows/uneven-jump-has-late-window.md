# An uneven jump had a window that began too late

Found by a tester of the time core, a model. A host's counter and witness jumped forward by 300 ms, and came out 10 µs apart. About half of its wrong spans touched no doubtful
window. 0.3.0 had it too.

**Cause.** A window begins at the last sync, which was read off the span that the agent held. A parting replaces that span by one that is carried to the present, across the jump.

**Fix.** A parting sets the span aside until answers have tested it, as a wall step does. With it the agent keeps the time of its last sync, also in the page's notes for the next agent. Every window
that opens meanwhile begins no later.

**Cost.** None in width. A window may begin a few polls earlier than it need.

Tests: `uneven_jump_has_late_window`, and `Windows.APartingAfterAJump*`.
