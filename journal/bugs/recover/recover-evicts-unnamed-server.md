# `recover` evicted a server that nobody had called down

Found by a tester of the quorum, a model. One of two survivors stalled for 2 s just after it had answered `recover
--down s3,s4`, and was removed too.

**Cause.** Only the command checked who was silent. The election dropped whoever missed that one campaign.

**Fix.** The ticket holds the members that were silent at the offer, and a forced election needs all others. The offer
lists them, with the roster's version, and the command takes it only if none of them answers the command. Comparing
counts alone was not enough, since the server may hear one member and the command another. Ids of 255 members would
overflow a datagram, so each is one byte, its place in the roster.

**Cost.** A survivor that stalls holds the recovery up. The offer has two more fields, which release 0.3.0 skips.

**Tests.** The case `recover_evicts_unnamed_server`, and `Order.EvictsNoServerThatAnsweredAtTheOffer`,
`OperationTest.RecoveryTakesNoOffer*`.
