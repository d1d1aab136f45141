# A taken side port kept a daemon from starting

Found by a tester of the operator's tools, a model. A local user bound the server's `http` port, or the agent's `ntp`,
during a restart, and the daemon exited 1.

**Cause.** A failure of a side output was fatal.

**Fix.** Each logs the error, goes on, and tries the port again.

**Cost.** A wrong `http` address shows in the log, and no longer stops the server.

**Tests.** The case `taken_side_port_stops_daemons`.
