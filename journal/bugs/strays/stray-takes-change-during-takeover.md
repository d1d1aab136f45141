# A recovered stray took a change while the cluster was between steerers

Found by a tester of the operator's tools, a model. The change exited 0 on the stray alone, and the command then forgot the cluster's addresses.

**Cause.** [The split](recovered-stray-captures-commands.md) was seen only while both halves had a steerer.

**Fix.** It rests on the histories of the servers that answer, whoever steers. While either half has no steerer a change waits, since servers
that have just come back may be about to give way.

**Cost.** A server that holds a change which `recover` gave up, and that reaches the command but no member, stops changes until it is stopped.

**Tests.** The case `stray_takes_change_during_takeover`, and `OperationTest.ChangesNoRecoveredStray*`.
