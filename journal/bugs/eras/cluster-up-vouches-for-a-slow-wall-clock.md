# `cluster up` vouched for a wall clock that had gone back

Found by a tester of the operator's tools, a model. After a reboot with the wall clock 8 s back, stamps went back by 3.7 s.

**Cause.** The new era began at the date once that was past the newest frame on disk. Frames go on for up to 10 s after a save.

**Rule.** `cluster up` starts no host until the time is a whole step of the saved horizon past that frame.

**A failed attempt.** The era itself waited for that. At feature level 4, scopes then mostly began under numbers of their own, and not the cluster's. The cause was not found.

**Since replaced** by [a note at the stop](read-after-cluster-up-ends-is-ahead.md), since this rule missed programs that read on after `cluster up` had ended.

**Test.** The case of this name.
