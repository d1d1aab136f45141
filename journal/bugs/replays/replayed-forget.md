# A replayed `--forget` hid a dead host

A tester of the network under stress, a model, found it. The datagrams of an earlier `hosts --forget` were sent again, and a host that had died once more left the list.

**Cause.** Nothing tied the request to a time.

**Fix.** It must carry a ticket that this process gave out within 10 s. No host can come back and fall silent again in that time.

**Cost.** One more round trip. The command of 0.3.0 has no ticket, so [its requests are obeyed once each](../upgrades/old-command-fails-once-a-host-has-moved.md).

**Tests.** `tests/cases/replays/replayed_forget.py`, and `Table.ForgetsOnlyOnARecentTicketOfItsOwn`.
