# After the runbook's replacement of a server, no change could be made

A tester, a model, found it on real processes and with the chart. It was new in 0.7.0. The steerer saved the roster 100 to 360 times a second, and every change exited 3.

**Cause.** A removed server stays among the table's former voters until its scopes have handed over. Its replacement had the same name and a new address, so its claim counted as a move.
The steerer writes only seats, so the move was never carried out, and never dropped.

**Rule: only a member can move, and a write that changes no address is not made.**

**The same mistake elsewhere.** A reply to such a newcomer went to the former voter's address. A server with no seat is now answered where its packet came from.

**Cost.** A removed server that comes back at a new address gets no more calls to vote, so a scope that needs it waits for `recover --site`.

**Tests.** `replacement_at_a_new_address_blocks_every_change` and `helm_server_that_returns_blocks_every_change`.
