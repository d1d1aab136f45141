# A local user can take a server's port

Left by an earlier fix, whose author, a model, pointed it out. With its port bound by `nobody` during a restart, the
server did not come back.

**Cause.** Any user may bind a port from 1024 up, and the default is 7340.

**Open.** The kernel gives such a port to whoever binds it first, and a process that is down holds nothing. So no change to the server can help, short of another port.

| option | why not |
| --- | --- |
| a default below 1024 | Every released roster, seed and firewall names its port. Anyone may choose one today. |
| move to a free port, and announce it | Firewalls and seeds name the old one, and the user can take them all. |
| a socket that systemd holds | It would cover the packages alone, and needs a socket for each reply thread. No real systemd runs in the tests, so it was not built. |

**Test.** `tests/cases/stress/local_user_takes_servers_port.py`, which is expected to fail.
