# Remote readers count as no hosts

Found by the tester of the servers' core, a model.

Every host on a machine of its own made only remote reads. Two sites' servers froze together, found no host to wait for, and cleared each other.

A remote read says nothing of its wall clock, and servers ignored such requests. It now counts as a host that has not stepped. It is known by naming no clock, so older libraries count too.
The cost: where all agents share servers' machines, a step of all wall clocks is covered for 12 minutes after a remote read from elsewhere.

Tests: `remote_readers_count_as_no_hosts`, `AfterAStep.ARemoteReaderIsAHostThatHasNotStepped`.
