# The holder of ports swallowed requests

The tester of the operator's tools, a model, found two forms in [the holder](local-user-takes-servers-port.md), which 0.5.0 lacks. Hosts widened, or got no time, until the server restarted.

**Cause.** A daemon chooses among the sockets of its port by their place, and on the same address the holder's is one of them. Both guessed from the configuration whether that was so.
The holder guessed wrong for a name that resolves to 127.0.1.1, and after its restart took the place of the daemon's last socket. The daemon guessed wrong for `0.0.0.0` on a kernel without IPv6.

**Rule: a daemon's sockets keep their places whatever the holder does.** The daemon asks the kernel which address a holder gets. If that is its own, it opens one more socket, which the kernel moves into
the place of a holder that ends. A new holder comes behind all. So a holder needs only the port's number, and may now restart beside a daemon on `[::]` too.

**Cost.** One idle socket for each such port.

**Left.** A holder that starts or ends in the instant when its daemon opens its sockets. The units order the two.

**Tests.** The cases `restarted_holder_swallows_requests` and `holder_swallows_requests_without_ipv6`.
