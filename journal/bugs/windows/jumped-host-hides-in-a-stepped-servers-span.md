# A jumped host hides in a stepped server's span

Traced by the tester of the swarm, a model (K19, K20). **Not fixed.**

One host of three jumps 2 ms forward just as the only server's wall clock steps by 13 ms. The server covers the step, so its span holds the host's wrong one. The host stays wrong for seconds, and reports no window.

Take a second run, in which that host is sound, the server and the other two hosts freeze for 2 ms, and the server's wall clock steps by 13 ms. All counters differ just as in the first, so every node sees the same.
There the host's span is the only right one. Servers allow for two wrong hosts, so they can't choose either.

The cautious branch is for any host that sees its counter shift against a server that has covered a step to widen over both, and report a window. The tester kept the samples across the step, and the scenario passed.
But every true freeze of a site's servers looks like that to every sound host. All would widen by the freeze, and could no longer give the servers a narrow time back. We did not try it.

`doubtful` now lists no clear time until answers have bettered the wrong edge. Once drift has covered the jump, it does.
