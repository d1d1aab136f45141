# At feature level 4, a site's era ignored its hosts' stored frames

Found by a tester of the fixes to eras, a model, in two runs of two. After a restore, all wall clocks were an hour slow, and one site got its power back first.
Its unattended era began 38 s below earlier reads in that site's scope, though three hosts had kept their data folders. With both sites started together it was right.

**Cause.** Hosts [tell only the cluster's frames](../eras/every-wall-clock-slow-after-a-restore.md), so only the cluster's era is bound by them.

**Rule.** A request carries the stored frame of each scope in which its host can't read. The scope's voters keep the two newest, and its steerer decides by them as the cluster's does by its own.

**Rejected.** A study's one-line trial bounded the site's era by the cluster's frames. That passes the case, but not a site that had steered on in a cut, whose stamps went back by 104 s on 0.6.0.
The study proposed the highest frame over all scopes for that. But then any scope that had steered on would make the others' last disks look restored.

**Cost.** As for the cluster's era. Agents of 0.6.0 don't tell these frames.

**Tests.** The case of this name, and `restored-site-had-steered-on-in-a-cut`.
