# A floor that had been disproved was used again

The manual admitted it, and a reviewer of our loosened limits, a model, listed it as a wrong answer.

A host used a disproved floor again after ten minutes, or 2 s, or a restart. A server did after a restart or a fault of its clocks, or after
500 ms if the other site had not seen it beaten. If round trips had grown meanwhile, while one direction stayed quick, spans were wrong
by the excess.

**Cause.** A counter that loses time during an exchange also beats a floor. The nodes couldn't tell the two apart, so they used timers, and
those were wrong both ways: [freezes cost a true floor](second-freeze-costs-the-floor.md) for ever longer.

**Rule: only evidence restores a floor** (`FloorTrial`, for hosts, remote reads and servers). Lost time leaves a mark that a quick packet doesn't:
later replies seem quicker than any before, and requests slower. When exchanges with the mark lead those without by three, the floor is back.
When they trail by eight, it is gone until it is lowered. The page and the server's note carry that over a restart.

The first version let a frozen host race at once. Without its floor the site lost to a nearer one, and so no verdict ever came. A host now
stays until it has one, while the site gives time.

**Cost.** A node that gets no verdict stays without the floor: a host that is frozen in an exchange and at once loses that site or restarts,
or a remote reader whose exchange before the freeze is minutes old. So does a host whose disproved site is removed. Deleting the page of a stopped
agent clears that.

**What stays.** A server's reboot forgets, though [a host's no longer does](reboot-restores-disproved-floor.md). A server takes a beat of under 10 µs for drift. A route that moves by the same
amount in opposite directions, just as one round trip beats the floor, is a freeze to every node. And a floor that no round trip beats
[can't be disproved](../../exposures-that-stay.md).

Tests: `Trial.*`, `Sites.AFloorStaysDisprovedWhenRoundTripsGrowPastIt` and `ServerFloors.ADisproofOutlastsARestart`.
