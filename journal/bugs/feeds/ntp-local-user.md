# Any local user could silence the agent's NTP

Found by a tester of security and overload, a model. A user bound the abstract socket by which a server marks its
machine, and the agent stopped answering.

The agent now asks the kernel who owns that socket, and counts it only from root, its own user, or the owner of
`/run/spanclock-server`. That works with the marks of older servers. `SO_PEERCRED` would need a stream socket, whose
backlog anyone could fill. The cost is that a server under yet another user goes unseen.

The manual's NTP port, 7345, was open to anyone during a restart as well. No process can keep a port while it is down,
so the manual now uses a privileged one, and the agent warns of any other.

`ServerMark.OfAnotherUserCountsOnlyIfThatOneHasTheServersFolder` and the case `ntp_local_user` show it.
