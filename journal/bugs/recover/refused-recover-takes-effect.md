# A refused `recover` took effect later

Found by a tester of the quorum, a model. The command lost touch with its server, asked again, and exited 1. Once the
one host that contradicted it had stopped, that server won a forced election with no command running, and a saved
change was undone.

**Cause.** The order was a second state beside the ticket. It lasted a minute, and a new ticket left it armed.

**Fix.** An order is its ticket. Both end with any refusal, and 3 s after the offer or the latest request. A forced
campaign ends with them, also in its vote. If the command had given the order to a server that has gone silent, it
reports any later refusal with exit 3, since a paused server may still act. Only disarming on a refusal was tried
first: one late datagram armed the order again.

**Cost.** The command must keep running until the recovery is done.

**Tests.** The case `refused_recover_takes_effect`, and `Order.*`, `OperationTest.RecoveryIsNotCalledRefused*`.
