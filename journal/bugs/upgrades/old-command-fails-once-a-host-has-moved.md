# The last release's `hosts` and `status --check` failed in an upgrade

A tester of the clients and connectors, a model, found it. Once a host had left an upgraded server, the commands of 0.3.0
called that server's site lost, on a healthy cluster.

**Cause.** [An earlier fix](old-command-forgets-no-host.md) left a request to forget unanswered if it had no ticket. But every
census of 0.3.0 sends such requests, to tidy away hosts that have moved, and gave the server up.

**Fix.** A request with no ticket is obeyed, but each only once: the server keeps its nonce. Today's commands always
send a ticket, which the MAC covers.

**Cost.** A nonce in memory for each such request. A packet that 0.3.0 sent before the server last started can be replayed once,
until the keys are rotated, and takes a silent host off that server's list. No server can tell it from a new request of 0.3.0.

**Tests.** `tests/cases/upgrades/old_command_fails_once_a_host_has_moved.py`, and `Table.ObeysARequestToForgetThatHasNoTicketOnlyOnce`.
