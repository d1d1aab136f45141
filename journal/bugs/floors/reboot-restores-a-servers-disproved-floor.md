# A reboot restores a server's disproved floor

[The fix for hosts](reboot-restores-disproved-floor.md) left it, and a reviewer of the known bugs, a model, listed it (K46).

In the simulator two sites disproved a floor of 3 ms, on a link of 1 ms each way. The way there then rose to 6 ms, and the servers rebooted in pairs. They used the floor again, and hosts read 1.2 ms out of order.

**Cause.** The disproof was only in the note, which a reboot clears.

**Rule: the state file has it too,** and counts when there is no note. Each change is saved at once. The file has version 5 meanwhile, so that no older release drops the disproof.

**Our first form left a hole,** which a new tester, a model, found: reads were 8.5 ms out of order after a reboot during any change. A server withholds floors until it knows its roster to be saved, and took that for a lowering.
Only saved settings now end a disproof (`ServerFloors.ADisproofOutlastsARosterThatWithholdsItsFloor`).

**Cost.** A reboot no longer gives a server back a true floor that a fault of its clocks cost it. Lowering the floor and raising it again does.
Such a server can be rolled back only once that floor has been lowered.

**What stays.** A server forgets if it loses its disk, or its power before the save. The other end of the link then has to have forgotten too.

Test: `tests/sim/faults/floors/disproved-floor-and-a-reboot-of-both-ends.toml`.
