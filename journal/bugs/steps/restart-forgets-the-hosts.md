# Restarted servers believe that there are no hosts

Found by the reviewer of the design, a model.

Two sites' servers restarted out of their hosts' reach, and then froze together. They knew of no host, cleared each other's steps, and served a time that was 50 ms behind.

A server whose time is older than its process, because it came from the note or from hosts, now assumes that a host asked just before its start. Peers pass that on with their time.
Keeping the last request in the note would have missed hosts that asked only other servers.

The cost falls on a cluster whose agents all share servers' machines: for 12 minutes after a restart, it covers a step of all wall clocks instead of clearing it.

Tests: `restart-forgets-the-hosts`, `AfterAStep.ARestartedServerDoesNotTakeTheClusterToHaveNoHosts`.
