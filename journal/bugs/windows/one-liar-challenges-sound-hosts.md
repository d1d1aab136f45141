# One server's challenge widened sound hosts

A model found it before release 0.7.0, by playing lying servers on that release and on 0.6.0. [Challenging with no host in step](jumped-host-hides-in-a-stepped-servers-span.md) had brought it in.

One of three servers lost 4 ms, and its wall clock was set forward, while it was cut off from the other two. It challenged the site's only host, which went from 0.15 to 3.9 ms and reported a window. One server of a site is to be outvoted.

**Rule: a host ignores a challenge while answers still test its span.** A challenge is for a jump that hides in wide answers, and narrow ones would show it. Servers repeat a challenge, so a true one is late by half a second at most.

**Not chosen.** Asking for two challengers. Servers hear different hosts, so a host that has jumped might be challenged by only one, and stay wrong.

In a site of two the host takes the outer edges of both answers, and those test nothing. [A server now needs witnesses](frozen-servers-challenge-without-witnesses.md), which mends that.

Swarm seed 821000213 showed a second way. The only server was frozen, and seven hosts showed that in the cluster's scope. But just two were in its site's scope, so it challenged them. Three hosts that are ahead in any scope now show a freeze, as a peer does.

Tests: `liar-challenges-a-tested-host`, `freeze-shows-in-a-wider-scope`.
