# `found` ignored hosts that had rebooted

Found by the tester of the core, a model. With the servers back on the files from `init`, `found` exited 0, though two hosts told them of the cluster's last era.

**Cause.** The word was tested only against spans that hosts still held, and not against what their data folders kept.

**Rule.** `found` is refused if the servers' sample of hosts has a stored frame.

**Cost.** To found a cluster again under its old keys, its hosts' data folders must be emptied too.

**Test.** `Word.ThatTheClusterNeverRanIsRefusedIfARebootedHostHasStoredAFrame`.
