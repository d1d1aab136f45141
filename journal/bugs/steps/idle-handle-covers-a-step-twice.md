# An idle handle covers a step twice

A known issue of 0.5.0 (K79). **Open; no fix was tried.** It only widens or refuses.

A handle sees a forward step of 300 ms before the agent does. While it is idle the clock steps back, and then forward and back by 10 ms. The page keeps only the last summit, so the handle can't tell that the agent has covered its step.
It is refused until the next sync, where a new handle reads with a half-width of 156 ms.

Test, expected to fail: the case of this name.
