# Clocks that jumped forward and back got a window that missed every wrong span

A lead of a tester, a model, that another model ran. A cut-off host's clocks all jumped 30 s ahead, and 2 s later back. The window ended 29 s below its wrong spans.

**Cause.** The agent saw only the jump back. So the window reached that far into the past, and ended at the next sync.

**Fix.** When the counter goes back, the window ends no sooner than the highest span that could be read before: the one at the agent's next timer, or the last that wasn't refused.

**Cost.** After a plain jump back, the window may end up to one of the agent's rounds later.

**What no host can see.** In each of these, a second run without the fault looks the same to the agent:

| run | looks like |
| --- | --- |
| The clocks jump forward and back between two of the agent's wake-ups, or by less than the time between them. | no jump, and a timer that was early or late |
| A freeze is followed by a suspend, a reboot or VMClock's marker, before any sync. | a longer suspend, in which nothing was read |

An agent that restarts between the jump back and the next sync also forgets how far the window must reach, since an open window has no field for that on the page.

**Tests.** The case `jump_and_back_ends_window_early`, and `Windows.AJumpBackHidesNoJumpForwardBeforeIt`.
