# A local user can take a server's port

Left by an earlier fix, whose author, a model, pointed it out. With its port bound by `nobody` during a restart, the
server did not come back.

**Cause.** Any user may bind a port from 1024 up, and the default is 7340.

**Open.** A lower default would change every released roster. A socket held by systemd was not tried.

**Test.** `tests/cases/stress/local_user_takes_servers_port.py`, which is expected to fail.
