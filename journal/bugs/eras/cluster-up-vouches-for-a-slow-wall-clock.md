# `cluster up` vouched for a wall clock that had gone back

Found by a tester of the operator's tools, a model. After a reboot with the wall clock 8 s back, stamps went back by 3.7 s.

**Cause.** The new era began at the date once that was past the newest frame on disk. Frames go on for up to 10 s after a save.

**Rule.** `cluster up` starts no host until the time is a whole step of the saved horizon past that frame.

**A failed attempt.** The era itself waited for that. At feature level 4, scopes then mostly began under numbers of their own, and not the cluster's. The cause was not found.

**What stays open.** Programs read on after `cluster up` has ended, and frames go on while disks stall. Neither leaves a trace, so a clock that goes back into that stretch looks
like a right one after an earlier reboot. Only a wait or a lead of up to 18 minutes after every quick reboot would cover it, and the manual promises that there is neither.
A remote read before `ready` is not covered either. A note written at the stop was weighed: it misses a kill, and those reads too.

**Cost.** Up to 10 s more, if the reboot was quicker than that.

**Tests.** The case of this name. `read_after_cluster_up_ends_is_ahead` is expected to fail.
