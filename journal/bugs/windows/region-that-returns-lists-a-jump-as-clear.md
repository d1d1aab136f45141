# A region that returns lists a jump as clear

Found by the tester of hosts, a model.

At feature level 4, a frozen host's site left its region and came back. A read that was 298 ms wrong lay in the region's clear time.

Leaving wiped the window, but not the list's claim to be complete. It now begins a gap in the list, as a suspend does, and the window is kept until the host is in another region.
The time out of the region counts as doubtful there, which costs nothing, since it has no reads. A span that was set aside in a scope that the host has left no longer keeps it untested for good.

Test: `region_that_returns_lists_a_jump_as_clear`.
