# Hosts whose own servers were cut off never handed the time to the majority

Found by a tester of the time core, a model. Site b's servers were cut off from site a's, which then lost the time. All hosts were in b, and reached both. No frame came, though 0.3.0 passes.

**Cause.** A host whose own servers answer gave its time to another site only if that said that too few hosts had it. But servers know of no host until one has done so, and so said that none had.

**Fix.** It does so in either case, in the second only [while it can read](../eras/hosts-flood-servers-that-wait-for-an-era.md).

**Cost.** Such a host asks the anchors of other sites each round, as while those wait for a third host.

**Tests.** The case `hosts_with_own_servers_never_hand_back`, and `Sites.HostsWhoseOwnServersGetNoFramesHandTheTimeToASiteThatKnowsOfNoHost`.
