# A reboot restores a disproved floor

[An earlier fix](disproved-floor-is-used-again.md) left it, and a reviewer of the known bugs, a model, listed it (K46).

A host disproved a floor of 19 ms when its way back fell to 10. The way there then rose to 30, and the host rebooted. It used the floor again, and read 8.5 ms out of order.

**Cause.** The disproof was only on the page.

**Rule: the agent's file takes it to the next boot.** Within a boot only the page counts, so deleting that while the agent is stopped still clears it.

**Cost.** A reboot no longer gives a host its floors back.

**What stays.** A host forgets if it loses power before the write, or can't write its file. Servers [were mended later](reboot-restores-a-servers-disproved-floor.md). Jitter [may still pass the trial](jitter-restores-disproved-floor.md), at odds of up to 0.03%.

Tests: the case of this name, and `ReachFile.TakesADisproof*`.
