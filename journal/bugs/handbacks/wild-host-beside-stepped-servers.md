# A wild host stays wrong beside servers that covered a step

Found by the swarm, which then stopped drawing it, and shown on real processes by a tester of the clocks, a model. It has [since been fixed](../windows/jumped-host-hides-in-a-stepped-servers-span.md). This is why we first gave up.

In a site of three servers and three hosts, one host's clocks all jumped 50 ms ahead as the servers' wall clocks stepped by 400 ms. The servers
covered the step, and two sound hosts are too few to narrow them. The wild host's span lay within theirs, so it read wrongly for
43 s, and reported no window.

Take a second run, in which that host is sound, and the servers and the other two hosts are frozen for 50 ms. The servers' wall clocks then step by 400 ms.
The one counter has gained 50 ms on the five others in both runs, so every node sees the same. In the first run the one host
is wrong, and in the second it alone is right. [Believing the two](two-wild-hosts-set-stepped-servers.md) gave wrong spans on sound hosts.

The host could widen to the servers' span, or report a window, whenever their counters have fallen behind its own. But it sees just that
after every real freeze of the servers. A sound host would then lose the only right time, or void stamps that are right, and both
are promised not to happen. This was reasoned, not built.

Three sound hosts, or a second site, narrow the servers again, and the wild host is then caught at its next sync.

Test: `wild_host_beside_stepped_servers`.
