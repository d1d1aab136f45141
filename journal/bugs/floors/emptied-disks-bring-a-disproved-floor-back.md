# Emptied disks brought a disproved floor back

[Known](reboot-restores-a-servers-disproved-floor.md), and reproduced by a tester, a model. The servers disproved a floor, and the path then grew. Each server in turn got an empty disk, and reads were 4.7 ms out of order.

**Cause.** A server left the floor out of an exchange if its peer had disproved it, but didn't keep that.

**Rule: replies to polls pass a lost floor on, and a server that hears it from two others keeps it as its own.** One other is enough if its site is unmasked. That reaches servers that are no anchors too.

The tester proposed that the steerer save it in the roster. We didn't, because a new field takes a feature level. Writing a floor of 0 needs none, but would outlast corrected coordinates, and an operator's next `settings set` would undo it.

**Cost.** 17 bytes in a reply, and the blank fields before them, while a floor is disproved. Two servers with faulty clocks can now cost both sites a true floor. Two that were down while it was lowered and raised again bring the disproof back.

**What is left.** No server measures the link to a site without servers, so each host there must disprove its floor for itself. Nor is a disproof kept if both sites lose all their disks at once.

**Tests.** The case of this name, and `ServerFloors.ADisproofIsLearntFromTwoOtherServers`.
