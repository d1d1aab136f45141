# Replayed requests hid a dead host

A tester of the network under stress, a model, found it. One old request, sent again every 3 s, kept a dead host `ok`.

**Cause.** A card counted as made when it arrived.

**Fix.** The span in the request dates it, and one that is 2 s old is dropped. That needs no memory, so it holds after a server's restart, and for
older agents. A host with no span of the server's era can't be dated. So cards also carry a serial number, which must rise.

**Cost.** 4 bytes in a card, and about 80 for each host in a server's table.

**Tests.** `tests/cases/replays/dead_host_replayed.py`, `Responding.DropsACardThatItsOwnSpanShowsToBeOld` and `Table.ARepeatedOrOvertakenCardChangesNothing`.
