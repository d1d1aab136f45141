# A restart after a wall step hid a window

Found by a tester of this release's fixes, a model.

A frozen host's wall clock was set right, and its agent restarted before it synced. It reported no window, since
[the span that was set aside](freeze-then-wall-step-no-window.md) lived only in memory. It is now in the page's notes, as a field that older programs skip.

Tests: `restart_after_wall_step_no_window`, and `Windows.NorDoesARestartOrAServerThatIsOutOfTouch`.
