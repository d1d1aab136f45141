# A local user can take a server's port

Left by an earlier fix, whose author, a model, pointed it out. With its port bound by `nobody` during a restart, the
server did not come back.

**Cause.** Any user may bind a port from 1024 up, and the default is 7340.

**First attempts.** The kernel gives such a port to whoever binds it first, and a process that is down holds nothing. So no change to the server can help, short of another port.

| option | why not |
| --- | --- |
| a default below 1024 | Every released roster, seed and firewall names its port. Anyone may choose one today. |
| move to a free port, and announce it | Firewalls and seeds name the old one, and the user can take them all. |

Having the package hold or reserve the ports was then tried with plain sockets in a network namespace:

| option | what happened |
| --- | --- |
| `ip_local_reserved_ports` | `nobody` still bound the port. It only steers the kernel's own choice. |
| `ip_unprivileged_port_start` above 7341 | It takes every lower port from every service: an ordinary user could no longer bind 5432. |
| a socket of root's, as a systemd socket unit makes | It kept `nobody` out, but also the server's user, even with `SO_REUSEPORT`. So the unit would have to make each reply thread's and each lane's socket, and repeat the address from `server.toml`. |
| a placeholder under the server's user | It kept `nobody` out, but took 111 of 200 datagrams from the server that joined it, and a second server could join too. |
| `SocketBindDeny` on `user.slice` | Not run: Debian 12's systemd is built without the BPF framework that it needs. It would also miss cron jobs and other services. |

systemd's store of descriptors would keep the server's own sockets through a restart, but not before its first start or after a stop. No real systemd runs in the tests, so it was not built.

**Rule: under systemd, a port is never free.** A second model took up the placeholder again. `spanclock hold-ports` runs as the daemon's user from before `basic.target`, and binds the port on every address.

- It takes no datagram. The kernel prefers a socket with a narrower address, and a daemon that listens on all tells the kernel to skip the first socket.
- No second server joins by accident, since only the units set `SPANCLOCK_PORTS_HELD`.

So clusters of 0.5.0 are covered on their ports, and so is a high `ntp` port. The units pass `systemd-analyze verify`, but have not run under a real systemd.

**Cost.** One idle process on each server. A unit with another `User=` needs that on its holder too, and nothing else can use those ports on another address.

**Left.** A daemon that is started by hand on a high port, with no holder.
At first a holder [could swallow requests](holder-swallows-requests.md), and couldn't restart beside its daemon, as the tester of this fix, a model, found (`restarted_holder_leaves_ports_free`).

**Tests.** The case `packaged_daemons_keep_their_ports`. `local_user_takes_servers_port` has no holder, and is expected to fail.
