# A goodbye erases a doubtful host

Found by a tester, a model. A host jumped by 200 ms, and was shut down 2 s later. It was then only `left`, and the metrics counted no doubtful host.

**Cause.** A goodbye ended every trouble but `duplicate`. So did a silence, an expiry, and the first card after a reboot.

**Fix.** A server keeps the trouble for 15 minutes after the last card that had it, unless the same run of the agent takes it back. Such a host doesn't expire before then.

**Cost.** A host that ends may be doubtful for up to 30 minutes after its jump, since a card doesn't date it.

Tests: the case of this name, `Table.AReportOfAJumpOutlasts*` and `Servers.AGoodbyeErasesNoReport*`.
