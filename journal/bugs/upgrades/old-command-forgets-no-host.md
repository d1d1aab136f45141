# The last release's `hosts --forget` claimed success

A tester of this release's fixes, a model, found it. Against upgraded servers, the command of 0.3.0 printed "Forgot 1 host(s)." and the host stayed listed.

**Cause.** Since [the fix for replays](../replays/replayed-forget.md), a server forgets only on a ticket. It still answered a request with none, and the old command takes any answer for success.

**Fix.** Such a request is obeyed once. Today's command says in its first request that it wants a ticket. At first we gave no
answer instead, which [broke other commands](old-command-fails-once-a-host-has-moved.md).

**Tests.** `tests/cases/upgrades/old_command_forgets_no_host.py`, and `Table.ObeysARequestToForgetThatHasNoTicketOnlyOnce`.
