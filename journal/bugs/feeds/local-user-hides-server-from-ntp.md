# A local user could hide a server from the agent beside it

Found by a tester of the fixes, a model. The user held the name of [the server's mark](ntp-local-user.md) while it
restarted. The agent then served NTP beside that server for good.

A server whose name is taken now adds a random ending, and the agent looks for any name that begins so. It therefore
lists the machine's Unix sockets up to once a second while it is asked for NTP, after its reply.

`ServerMark.OfAnotherUserCountsOnlyIfThatOneHasTheServersFolder` and the case `local_user_hides_server_from_ntp` show
it.

Where the kernel can't list the sockets, the agent logs an error and serves NTP. That stays: refusing would silence every host in such a sandbox, and
trusting a bare name, as 0.3.0 did, would let any user do so.
