# At feature level 4, a site's era ignores its hosts' stored frames

Open. Found by a tester of the fixes to eras, a model, in two runs of two. After a restore, all wall clocks were an hour slow, and one site got its power back first.
Its unattended era began 38 s below earlier reads in that site's scope, though three hosts had kept their data folders. With both sites started together it was right.

**Cause.** Hosts [tell only the cluster's frames](../eras/every-wall-clock-slow-after-a-restore.md), so only the cluster's era is bound by them.

**No fix was tried,** for lack of time. Hosts already store each scope's frame, but their requests would have to carry those.

**Test.** The open case of this name.
